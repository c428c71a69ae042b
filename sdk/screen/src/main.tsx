/**
 * The trading screen. `venue/` keeps what the venue says, `trading/` has the sums and the wording, and `views/` draws.
 * docs/screen.md is its manual.
 */

import "@fontsource-variable/inter/wght.css";
import "./style.css";

import { createRoot } from "react-dom/client";

import { describe } from "./venue/live";
import { loadSite } from "./venue/site";
import { Screen } from "./views/Screen";

const element = document.getElementById("screen");
if (element) {
  // A page that has stopped must not go on showing its last prices.
  const stop = (error: unknown) =>
    root.render(<p role="alert">The screen has stopped: {describe(error)}. Reload it.</p>);
  const root = createRoot(element, { onUncaughtError: stop });
  loadSite().then((site) => root.render(<Screen site={site} />), stop);
}
