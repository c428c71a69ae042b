import type { Connection } from "./connection.js";

/**
 * A client never goes back in time. A gateway's answers reflect what it has said on that connection, but
 * another may be behind. So a connection is asked only once it has shown the newest block of which any other
 * has told.
 */
export class Told {
  constructor(
    readonly newest = 0,
    /** The connection that spoke last. */
    readonly source?: Connection,
    /** The newest block of what was said before that one took over. */
    readonly elsewhere = 0,
    /** The newest block that is known to be sealed. */
    readonly sealed = 0,
  ) {}

  /** `source` has told of something in block `height`, which may still be open. */
  andBlock(source: Connection, height: number, isSealed: boolean): Told {
    const sealed = Math.max(this.sealed, isSealed ? height : height - 1);
    if (source === this.source && height <= this.newest && sealed === this.sealed) return this;
    return new Told(Math.max(this.newest, height), source, this.dueFrom(source), sealed);
  }

  /** The block that `connection` must have sealed for its answers to reflect all of it. */
  dueFrom(connection: Connection): number {
    return connection === this.source ? this.elsewhere : this.newest;
  }

  isAheadOf(connection: Connection): boolean {
    return connection.sealed < this.dueFrom(connection);
  }
}
