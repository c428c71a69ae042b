/** Small texts that outlast a reload. A browser may forbid site data, and the page then does without them. */

type Shelf = "localStorage" | "sessionStorage";

export function recall(shelf: Shelf, name: string): string | null {
  try {
    return window[shelf].getItem(name);
  } catch {
    return null;
  }
}

/** With no `text`, it forgets. */
export function remember(shelf: Shelf, name: string, text?: string): void {
  try {
    if (text === undefined) window[shelf].removeItem(name);
    else window[shelf].setItem(name, text);
  } catch {
    // It is kept only until the page is left.
  }
}
