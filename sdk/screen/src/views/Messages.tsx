/** What became of each message: briefly over the chart, and in a list. */

import { useEffect, useState } from "react";

import { time, UNKNOWN } from "../trading/format";
import { isOpen, type Message, useMessages } from "../venue/messages";
import type { AccountProps } from "./AccountTabs";
import { Table } from "./parts";

const SHOWN_MS = { good: 4000, bad: 12_000, waiting: Infinity, doubt: Infinity };
const MOST_SETTLED = 3;

function Toast({ message }: { message: Message }) {
  const { report, changedMs, title } = message;
  const [hidden, setHidden] = useState<typeof report>();
  useEffect(() => {
    const leftMs = changedMs + SHOWN_MS[report.tone] - Date.now();
    const timer = leftMs < Infinity ? setTimeout(() => setHidden(report), leftMs) : undefined;
    return () => clearTimeout(timer);
  }, [report, changedMs]);
  if (hidden === report) return null;
  return (
    <div className="toast" data-tone={report.tone}>
      <strong>{title}</strong>
      <p>{report.text}</p>
      <button type="button" className="dismiss" aria-label="Dismiss" onClick={() => setHidden(report)}>
        ×
      </button>
    </div>
  );
}

export function Toasts({ account }: { account: number | undefined }) {
  const messages = useMessages().filter((it) => it.account === account);
  const settled = messages.filter((it) => !isOpen(it)).sort((one, other) => other.changedMs - one.changedMs);
  const shown = messages.filter((it) => isOpen(it) || settled.indexOf(it) < MOST_SETTLED);
  return (
    <div role="log" aria-label="Outcomes" className="toasts">
      {shown.map((it) => (
        <Toast key={it.id} message={it} />
      ))}
    </div>
  );
}

export function MessageList({ desk }: AccountProps) {
  const messages = useMessages().filter((it) => it.account === desk.account);
  return (
    <div className="scrolls">
      <Table
        label="Messages"
        rows={messages}
        keyOf={(it) => it.id}
        empty="This tab has sent nothing yet"
        columns={[
          { title: "Time", cell: (it) => time(it.sentMs), className: () => "dim" },
          { title: "Message", cell: (it) => it.title, className: () => "prose" },
          { title: "Outcome", cell: (it) => it.report.text, className: (it) => `prose ${it.report.tone}` },
          { title: "Key", cell: (it) => it.key ?? UNKNOWN, className: () => "prose dim" },
        ]}
      />
    </div>
  );
}
