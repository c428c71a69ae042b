/** Keeps a panel's error from ending the page, and with it the means to cancel and close. */

import { Component, type ReactNode } from "react";

import { describe } from "../venue/live";

interface Props {
  name: string;
  /** That of the panel, for its place on the page. */
  className?: string;
  children: ReactNode;
}

export class Contained extends Component<Props, { trouble?: string }> {
  override state: { trouble?: string } = {};

  static getDerivedStateFromError(error: unknown): { trouble: string } {
    return { trouble: describe(error) };
  }

  override render(): ReactNode {
    const { name, className, children } = this.props;
    if (this.state.trouble === undefined) return children;
    return (
      <section className={className}>
        <p role="alert" className="note bad">
          {name} has stopped: {this.state.trouble}.{" "}
          <button type="button" onClick={() => this.setState({ trouble: undefined })}>
            Try again
          </button>
        </p>
      </section>
    );
  }
}
