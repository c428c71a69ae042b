/** The pieces that all views are made of. */

import {
  createContext,
  type KeyboardEvent,
  type ReactNode,
  use,
  useEffect,
  useId,
  useRef,
  useState,
} from "react";

import type { Report } from "../trading/reports";
import { describe, type Live } from "../venue/live";

/** Whether the page as a whole is in touch with the venue. */
export const IsLive = createContext(false);

/** The symbols of the markets that are halted. */
export const HaltedMarkets = createContext<string[]>([]);

export function HaltedBadge({ market }: { market: string }) {
  return use(HaltedMarkets).includes(market) && <span className="badge bad">Halted</span>;
}

export function useIsCurrent(...values: Live<unknown>[]): boolean {
  return use(IsLive) && values.every((it) => it.value !== undefined && it.trouble === undefined);
}

/** Greys out and labels what it holds, unless all of its values are current. */
export function Fresh(props: { of: Live<unknown>[]; className?: string; children: ReactNode }) {
  const isCurrent = useIsCurrent(...props.of);
  const trouble = props.of.find((it) => it.trouble)?.trouble;
  const isEmpty = props.of.every((it) => it.value === undefined);
  const label = !isEmpty ? "Out of date" : trouble ? "Unavailable" : "Loading";
  return (
    <div
      className={`fresh ${props.className ?? ""}`}
      data-stale={isCurrent ? undefined : label}
      title={trouble}
    >
      {props.children}
    </div>
  );
}

/** One choice among a few. The arrow keys move between them, as they do in any group of radio buttons. */
export function Choice<T extends string>(props: {
  label: string;
  className: string;
  options: readonly (readonly [T, ReactNode])[];
  value: T;
  onChange: (value: T) => void;
}) {
  const name = useId();
  return (
    <div role="radiogroup" aria-label={props.label} className={`choice ${props.className}`}>
      {props.options.map(([value, text]) => (
        <label key={value} data-value={value}>
          <input
            type="radio"
            name={name}
            checked={value === props.value}
            onChange={() => props.onChange(value)}
          />
          {text}
        </label>
      ))}
    </div>
  );
}

/** A phone's keypad for numbers has only its language's separator. */
const KEYPAD_LACKS_A_POINT = !(0.5).toLocaleString().includes(".");

export function Field(props: {
  label: string;
  value: string;
  onChange: (value: string) => void;
  unit?: ReactNode;
  placeholder?: string;
  isText?: boolean;
  onFocus?: () => void;
}) {
  const id = useId();
  return (
    <div className="field">
      <label htmlFor={id}>{props.label}</label>
      <input
        id={id}
        inputMode={props.isText || KEYPAD_LACKS_A_POINT ? "text" : "decimal"}
        autoComplete="off"
        onFocus={props.onFocus}
        value={props.value}
        placeholder={props.placeholder}
        onChange={(event) => props.onChange(event.target.value)}
      />
      {props.unit}
    </div>
  );
}

/** One that needs the owner's key. */
export function Command({ text }: { text: string }) {
  return (
    <>
      <textarea aria-label="Command" readOnly rows={5} value={text} onFocus={(it) => it.target.select()} />
      <p>Run this where the owner&apos;s key is, with its name after --as.</p>
    </>
  );
}

export function Figure(props: { label: string; hint?: string; className?: string; children: ReactNode }) {
  return (
    <div title={props.hint}>
      <dt>{props.label}</dt>
      <dd className={props.className}>{props.children}</dd>
    </div>
  );
}

/** A key that is held down must not act again and again. */
export function ignoreHeldKey(event: KeyboardEvent): void {
  if (event.repeat && (event.key === "Enter" || event.key === " ")) event.preventDefault();
}

/** It does nothing while its last press has no outcome. It is never `disabled`, which would lose the focus. */
export function SendButton(props: { label?: string; onSend: () => Promise<unknown>; children: ReactNode }) {
  const [isBusy, setBusy] = useState(false);
  const press = () => {
    setBusy(true);
    void props.onSend().finally(() => setBusy(false));
  };
  return (
    <button
      type="button"
      aria-label={props.label}
      aria-disabled={isBusy}
      // The second click of a double click could land on the row that has moved up.
      onClick={(event) => !isBusy && event.detail < 2 && press()}
    >
      {props.children}
    </button>
  );
}

export function Dialog(props: {
  title: string;
  className?: string;
  onClose: () => void;
  children: ReactNode;
}) {
  const dialog = useRef<HTMLDialogElement>(null);
  useEffect(() => {
    const opener = document.activeElement;
    dialog.current?.showModal();
    return () => {
      if (opener instanceof HTMLElement) opener.focus();
    };
  }, []);
  return (
    <dialog ref={dialog} aria-label={props.title} className={props.className} onClose={props.onClose}>
      <h2>{props.title}</h2>
      {props.children}
      <button type="button" className="dismiss" aria-label="Close this" onClick={props.onClose}>
        ×
      </button>
    </dialog>
  );
}

/** A dialog that sends something, and closes once that has worked. */
export function SendDialog(props: {
  title: string;
  /** Without one, nothing can be sent. */
  verb: string | undefined;
  /** It may throw, with a message for the trader. */
  onSend: () => Promise<Report>;
  onClose: () => void;
  children: ReactNode;
}) {
  const [report, setReport] = useState<Report>();
  const isBusy = report?.tone === "waiting" || report?.tone === "doubt";
  const submit = async () => {
    setReport({ tone: "waiting", text: "Sending…" });
    try {
      const report = await props.onSend();
      if (report.tone === "good") props.onClose();
      else setReport(report);
    } catch (error) {
      setReport({ tone: "bad", text: describe(error) });
    }
  };
  return (
    <Dialog title={props.title} onClose={props.onClose}>
      <form
        className="stack"
        onSubmit={(event) => {
          event.preventDefault();
          if (!isBusy && props.verb) void submit();
        }}
      >
        {props.children}
        <p role="status" className={report?.tone}>
          {report?.text}
        </p>
        {props.verb && (
          <button className="primary" aria-disabled={isBusy}>
            {props.verb}
          </button>
        )}
      </form>
    </Dialog>
  );
}

export interface Column<T> {
  title: string;
  cell: (row: T) => ReactNode;
  className?: (row: T) => string;
}

/** On a phone, each row becomes a card. */
export function Table<T>(props: {
  label: string;
  columns: Column<T>[];
  rows: T[] | undefined;
  keyOf: (row: T) => string;
  empty: string;
  note?: string | false;
}) {
  return (
    <>
      <table aria-label={props.label} className="rows">
        <thead>
          <tr>
            {props.columns.map((it) => (
              <th key={it.title}>{it.title}</th>
            ))}
          </tr>
        </thead>
        <tbody>
          {props.rows?.map((row) => (
            <tr key={props.keyOf(row)}>
              {props.columns.map((it) => (
                <td key={it.title} data-title={it.title} className={it.className?.(row)}>
                  {it.cell(row)}
                </td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
      {props.rows?.length === 0 && <p className="note">{props.empty}</p>}
      {props.note && <p className="note">{props.note}</p>}
    </>
  );
}
