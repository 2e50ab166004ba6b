// The contact plan as one track for each direction, with the present marked.
import { call, duration, element, instant, metric, note, show, text } from "./format.js";

const PAST_SHARE = 0.2;
const SPANS_S = [3600, 21600, 86400, 345600, 1728000, 5184000, 31536000];

let automaticSpan = 86400;

/** Draws the timeline, and returns what the plan holds. */
export async function refreshTimeline(status) {
  const chosen = document.getElementById("span").value;
  const after = chosen === "auto" ? automaticSpan : Number(chosen);
  const before = Math.round((after * PAST_SHARE) / (1 - PAST_SHARE));
  const plan = await call(`v1/contacts?before_s=${before}&after_s=${after}`);
  const start = plan.now_ms - before * 1000;
  const percent = (time) => Math.min(100, Math.max(0, (time - start) / (10 * (before + after))));
  const rows = plan.links.flatMap((link) => [
    text("", `${link.from} → ${link.to}`),
    track(link, percent, plan.now_ms),
    outlook(link.next, plan.now_ms, isSilent(link, status)),
  ]);
  show(
    "timeline",
    ...(rows.length ? [...rows, text(""), axis(after)] : [note("The plan has no contacts.")]),
  );
  const changes = plan.links
    .filter((link) => link.next)
    .map((link) => nextChange(link.next, plan.now_ms));
  const furthest = (Math.max(plan.now_ms, ...changes) - plan.now_ms) / 1000;
  automaticSpan = SPANS_S.find((span) => span > 1.25 * furthest) ?? SPANS_S.at(-1);
  return plan;
}

/** Whether this is one of the island's own links, and its other end does not answer. */
function isSilent(link, status) {
  const other = { [link.from]: link.to, [link.to]: link.from }[status.island];
  return status.alarms.some((alarm) => alarm.kind.endsWith("-silent") && alarm.subject === other);
}

/**
 * For each party that the shown links join to this island, the least cost of a way from there.
 * `add` gives the cost of a way that has a link's next window too.
 */
export function ways(plan, island, add) {
  const costs = new Map([[island, 0]]);
  const links = plan?.links.filter((link) => link.next) ?? [];
  for (let round = 0; round < links.length; round++) {
    for (const { from, to, next } of links.filter((link) => costs.has(link.to))) {
      costs.set(from, Math.min(costs.get(from) ?? Infinity, add(costs.get(to), next)));
    }
  }
  return costs;
}

const nextChange = (window, now) => (window.start_ms > now ? window.start_ms : window.end_ms);

function placed(node, percent) {
  node.style.left = `${percent}%`;
  return node;
}

function track(link, percent, now) {
  const windows = link.windows.map((window) => {
    const block = placed(element("div", ""), percent(window.start_ms));
    block.style.width = `${percent(window.end_ms) - percent(window.start_ms)}%`;
    block.title = `${instant(window.start_ms)} to ${instant(window.end_ms)}`;
    return block;
  });
  return element("div", "track", ...windows, placed(element("div", "now"), percent(now)));
}

function outlook(window, now, silent) {
  if (!window) {
    return text("bad", "no more contacts");
  }
  const left = duration((nextChange(window, now) - now) / 1000);
  const delay = window.delay_ms < 1000 ? `${window.delay_ms} ms` : duration(window.delay_ms / 1000);
  const open = silent ? text("bad", "planned, but silent") : text("", `planned for ${left} more`);
  const state = window.start_ms > now ? text("warn", `opens in ${left}`) : open;
  return text("", state, text("faint", ` · ${metric(window.bits_per_s, "bit/s")} · ${delay} away`));
}

function axis(after) {
  const marks = [0, 0.25, 0.5, 0.75].map((share) =>
    placed(
      share ? text("", `+${duration(share * after)}`) : text("bad", "now"),
      100 * (PAST_SHARE + share * (1 - PAST_SHARE)),
    ),
  );
  return element("div", "axis", ...marks);
}
