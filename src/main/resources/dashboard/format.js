// Text and elements. Whatever the node says goes into the page as text, never as markup.

const MAX_ROWS = 25;

export function element(tag, className, ...children) {
  const node = document.createElement(tag);
  node.className = className;
  node.append(...children);
  return node;
}

export const text = (className, ...children) => element("span", className, ...children);

export const note = (words) => element("p", "faint", words);

/** Leaves what has not changed, so that text which is selected stays selected. */
export function show(id, ...children) {
  const old = document.getElementById(id);
  const next = old.cloneNode();
  next.append(...children);
  if (!next.isEqualNode(old)) {
    old.replaceChildren(...next.childNodes);
  }
}

export function table(headings, rows) {
  const row = (tag, cells) => element("tr", "", ...cells.map((cell) => element(tag, "", cell)));
  return element("table", "", row("th", headings), ...rows.map((cells) => row("td", cells)));
}

export function limited(headings, items, cells) {
  const more = items.length > MAX_ROWS ? [note(`and ${count(items.length - MAX_ROWS)} more`)] : [];
  return items.length ? [table(headings, items.slice(0, MAX_ROWS).map(cells)), ...more] : [];
}

export function bar(className, share) {
  const filled = element("div", className);
  filled.style.width = `${100 * Math.min(1, share)}%`;
  return element("div", "bar", filled);
}

export const count = (value) => value.toLocaleString("en");

export function duration(seconds) {
  const units = [
    [86400, "d"],
    [3600, "h"],
    [60, "min"],
    [1, "s"],
  ];
  const whole = Math.max(0, Math.round(seconds));
  const index = units.findIndex(([size]) => whole >= size || size === 1);
  const [size, name] = units[index];
  const [smaller, smallerName] = units[index + 1] ?? [1];
  const rest = Math.floor((whole % size) / smaller);
  return `${Math.floor(whole / size)} ${name}${rest ? ` ${rest} ${smallerName}` : ""}`;
}

export function metric(value, unit) {
  const power = Math.min(3, Math.floor(Math.log10(Math.max(1, value)) / 3));
  return `${Number((value / 1000 ** power).toPrecision(3))} ${["", "k", "M", "G"][power]}${unit}`;
}

export const instant = (time) =>
  `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;

export async function call(path) {
  const silent = () => {
    const words = "This gateway does not answer. Try again, or open another gateway of the island.";
    throw Object.assign(new Error(words), { silent: true });
  };
  const reply = await fetch(path, { signal: AbortSignal.timeout(15000) }).catch(silent);
  const body = await reply.json().catch(silent);
  if (body.error) {
    throw Object.assign(new Error(body.error), {
      refused: true,
      final: [400, 404, 414].includes(reply.status),
    });
  }
  return body;
}

export const pause = (millis) => new Promise((resolve) => setTimeout(resolve, millis));
