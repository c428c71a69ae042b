/** The top of the page: whether it is live, whose account it shows, and anything that keeps orders from running. */

import type { ReactNode } from "react";

import icon from "../icon.svg";
import type { Access } from "../venue/access";
import type { Status, Ticker } from "../venue/api";
import { useLive } from "../venue/live";
import { CONNECTING, type Session } from "../venue/session";
import { type Site, story } from "../venue/site";

interface Props {
  site: Site;
  session: Session;
  access: Access;
}

export function Header({
  site,
  session,
  access,
  onOpenAccess,
  children,
}: Props & { onOpenAccess: () => void; children: ReactNode }) {
  const demo = site.demoAccounts.find((it) => it.account === access.account);
  const isLoading = session.trouble === CONNECTING;
  return (
    <header>
      <h1>
        <img src={icon} alt="" /> Tidewater
      </h1>
      {site.demoAccounts.length > 0 && <span className="badge">Demo</span>}
      {children}
      <span
        role="status"
        aria-label="Connection"
        className={`connection ${isLoading ? "dim" : session.trouble ? "bad" : "good"}`}
      >
        {isLoading ? "Connecting" : session.trouble ? "Not live" : "Live"}
      </span>
      <button
        type="button"
        className={access.desk || access.isOpening ? "" : "primary"}
        onClick={onOpenAccess}
      >
        {access.desk
          ? `${demo ? `${demo.name} · ` : ""}Account ${access.desk.account}`
          : access.isOpening
            ? "Logging in…"
            : "Connect"}
      </button>
    </header>
  );
}

function restrictionOf(status: Status | undefined, ticker: Ticker | undefined): string | undefined {
  if (ticker?.delisted) return "Delisted: this market is closed for good.";
  if (status?.stopped) return "Stopped: the venue takes only cancels.";
  if (status?.disks_full) return "The venue's disks are nearly full, so it takes only cancels and exits.";
  if (ticker?.halted) return "Halted: this market takes only cancels.";
  if (ticker?.stale) return "Stale price: this market has no oracle price, and takes only cancels.";
  if (ticker?.reopening) return "Reopening after an outage: orders may rest, but none may take yet.";
  return ticker?.reduce_only ? "Reduce-only: this market takes only orders that close." : undefined;
}

export function Notices(props: Props & { ticker: Ticker | undefined; other: string | false | undefined }) {
  const { trouble, status } = props.session;
  const told = useLive("", props.site.demoAccounts.length > 0 ? story : undefined);
  const lost =
    trouble &&
    (status && trouble !== CONNECTING
      ? `${trouble} All that you see is out of date. Your orders can still fill.`
      : trouble);
  const notices = [lost ?? restrictionOf(status, props.ticker), props.access.trouble, props.other].filter(
    Boolean,
  );
  return (
    <div role="status" aria-label="Notices" className="notices">
      {notices.map((it) => (
        <p key={String(it)}>{it}</p>
      ))}
      {notices.length === 0 && told.value && !told.trouble && <p className="story">{told.value}</p>}
    </div>
  );
}
