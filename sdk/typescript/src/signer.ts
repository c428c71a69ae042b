import type { ActionMintAgent } from "./api.js";

export type Bytes = Uint8Array<ArrayBuffer>;

/** An Ed25519 key, wherever it is kept. The client signs once for each connection, and never for an order. */
export interface Signer {
  /** 32 bytes in hexadecimal. */
  readonly publicKey: string;
  sign(message: Bytes): Promise<Uint8Array>;
}

// RFC 8410's wrapping of a seed, which is the only form in which WebCrypto takes one.
const PKCS8_PREFIX = "302e020100300506032b657004220420";

export const utf8 = (text: string): Bytes => new TextEncoder().encode(text);
const toHex = (bytes: Uint8Array): string =>
  Array.from(bytes, (it) => it.toString(16).padStart(2, "0")).join("");
const fromHex = (text: string): Bytes => Uint8Array.from(text.match(/../g) ?? [], (it) => parseInt(it, 16));

function subtle(): SubtleCrypto {
  if (!("subtle" in crypto))
    throw new TypeError("this page has no WebCrypto: serve it by HTTPS, or from localhost");
  return crypto.subtle;
}

/** A WebCrypto key whose secret no script can read back. */
export class SigningKey implements Signer {
  private constructor(
    readonly publicKey: string,
    /** A browser can keep this in IndexedDB, and give it to `fromPair` on a later visit. */
    readonly pair: CryptoKeyPair,
  ) {}

  static async generate(): Promise<SigningKey> {
    return SigningKey.fromPair(await subtle().generateKey("Ed25519", false, ["sign", "verify"]));
  }

  static async fromPair(pair: CryptoKeyPair): Promise<SigningKey> {
    if (pair.privateKey.algorithm.name !== "Ed25519") throw new TypeError("the key pair is not for Ed25519");
    return new SigningKey(toHex(new Uint8Array(await subtle().exportKey("raw", pair.publicKey))), pair);
  }

  /** From the text of a key file: the 32-byte seed as 64 hex digits. */
  static async fromSeed(text: string): Promise<SigningKey> {
    if (!/^[0-9a-f]{64}$/i.test(text.trim())) throw new TypeError("a secret key is 64 hex digits");
    const wrapped = fromHex(PKCS8_PREFIX + text.trim());
    const load = (canExport: boolean) => subtle().importKey("pkcs8", wrapped, "Ed25519", canExport, ["sign"]);
    // WebCrypto derives the public half only as part of an export.
    const { kty, crv, x } = await subtle().exportKey("jwk", await load(true));
    const publicKey = await subtle().importKey("jwk", { kty, crv, x }, "Ed25519", true, ["verify"]);
    return SigningKey.fromPair({ publicKey, privateKey: await load(false) });
  }

  async sign(message: Bytes): Promise<Uint8Array> {
    return new Uint8Array(await subtle().sign("Ed25519", this.pair.privateKey, message));
  }
}

/**
 * Answers a challenge in such a way that only the gateway which `identity` stands for can use the answer. A gateway
 * cannot say which login it could not read, so a malformed one would cost every sender its connection.
 */
export async function signLogin(signer: Signer, challenge: string, identity: Bytes): Promise<string> {
  if (!/^[0-9a-f]{64}$/i.test(signer.publicKey))
    throw new TypeError("a signer's `publicKey` is 64 hex digits, with no 0x before them");
  const hash = new Uint8Array(await subtle().digest("SHA-256", identity));
  const signature = toHex(
    await signer.sign(Uint8Array.of(...utf8("tidewater login v1"), ...fromHex(challenge), ...hash)),
  );
  if (!/^[0-9a-f]{128}$/.test(signature)) throw new TypeError("a signer's `sign` must give 64 bytes");
  return signature;
}

/** The action by which the sender `minter`, and no other, can register `agent` as its agent. */
export async function mintAgent(agent: Signer, minter: number): Promise<ActionMintAgent> {
  const number = new Uint8Array(4);
  new DataView(number.buffer).setUint32(0, minter, true);
  const proof = toHex(await agent.sign(Uint8Array.of(...utf8("tidewater mint v1"), ...number)));
  return { type: "mint_agent", public_key: agent.publicKey, proof };
}
