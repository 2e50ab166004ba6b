// What other islands still have to send, and to acknowledge.
import {
  bar,
  count,
  duration,
  element,
  instant,
  limited,
  metric,
  note,
  show,
  text,
} from "./format.js";
import { ways } from "./timeline.js";

/** An origin whose link is open sends a heartbeat at least this often. */
const HEARTBEAT_MS = 300000;

/** Data counts as arriving for this long after the last of it. */
const ARRIVING_MS = 5000;

/** For each origin whose backlog is draining: the time and the size when it was first seen. */
const drains = new Map();

/** For each origin: how much of its zones has come, and when that last grew. */
const arrivals = new Map();

/** A count of received serials is shown until none has come for this long. */
const LULL_MS = 60000;

/** For each origin: where that count began, and where it stands. */
const runs = new Map();

export function showBacklog(status, plan) {
  if (!status.feeds || !status.answering) {
    show("backlog", note("Unknown: this node is not current, or too busy to say."));
    return;
  }
  const now = Date.parse(status.time);
  const heard = (time) => (time ? `${duration((now - time) / 1000)} ago` : "never");
  const { origins, subscribers } = status.feeds;
  const lightTimes = lightTimesOf(status, plan);
  const ages = oldestZones(status);
  const work = (origin) => origin.transactions_behind + origin.staged_bytes;
  show(
    "backlog",
    ...limited(
      ["From", "Oldest zone", "Still to come"],
      origins.toSorted((a, b) => work(b) - work(a)),
      (origin) => [
        origin.origin,
        ages.has(origin.origin) ? duration(ages.get(origin.origin)) : "–",
        text(
          "",
          progress(origin, status, now, isOverdue(origin, status, lightTimes)),
          ...received(origin, now),
        ),
      ],
    ),
    ...limited(
      ["To", "Last heard", "Not yet acknowledged"],
      subscribers.toSorted((a, b) => b.backlog_bytes - a.backlog_bytes),
      (each) => [
        each.island + (each.origin === status.island ? "" : ` (${each.origin}'s zones)`),
        heard(heardAt(status, each.island)),
        each.backlog_bytes
          ? `${metric(each.backlog_bytes, "B")} of history`
          : text("faint", "nothing"),
      ],
    ),
  );
}

/** For each origin, the age of its oldest zone in seconds, as the table of zones gives it. */
function oldestZones({ zones }) {
  const ages = new Map();
  for (const { origin, age_s } of zones.filter((zone) => zone.age_s !== null)) {
    ages.set(origin, Math.max(age_s, ages.get(origin) ?? 0));
  }
  return ages;
}

/**
 * A heartbeat tells only of what was written before it, and newer ones may wait at a relay. The
 * estimate is from the rate seen since this page first saw the drain.
 */
function progress(origin, status, now, overdue) {
  const arriving = isArriving(origin, status);
  const left = origin.transactions_behind;
  if (!left) {
    drains.delete(origin.origin);
    if (origin.zones_behind) {
      return `zones to copy: ${count(origin.zones_behind)}, ${metric(origin.staged_bytes, "B")} received`;
    }
    if (arriving) {
      return text("warn", "arriving; how much is not announced yet");
    }
    return overdue
      ? text("warn", "unknown until the next heartbeat")
      : text("faint", "nothing as of the last heartbeat");
  }
  if (overdue) {
    drains.delete(origin.origin);
    return text("warn", `at least ${count(left)} serials; what followed is not announced yet`);
  }
  if (left > (drains.get(origin.origin)?.size ?? 0)) {
    drains.set(origin.origin, { time: now, size: left });
  }
  const first = drains.get(origin.origin);
  const done = first.size - left;
  const estimate = done ? `, about ${duration((((now - first.time) / 1000) * left) / done)}` : "";
  return text("", `at least ${count(left)} serials${estimate}`, bar("good", done / first.size));
}

/** Counts the serials that have come since the last lull, whether or not any were announced. */
function received(origin, now) {
  const held = origin.transactions_held;
  const zones = `${origin.epoch} ${origin.zones_whole}`;
  let run = runs.get(origin.origin);
  if (run?.zones !== zones || held < run.held) {
    run = { zones, held, first: held, since: now, movedAt: 0 };
  } else if (held > run.held) {
    run = { ...run, held, movedAt: Date.now() };
  } else if (Date.now() - run.movedAt > LULL_MS) {
    run = { ...run, first: held, since: now };
  }
  runs.set(origin.origin, run);
  return held > run.first
    ? [
        element(
          "div",
          "",
          `serials received since ${instant(run.since)}: ${count(held - run.first)}`,
        ),
      ]
    : [];
}

/**
 * After a cut, the heartbeat that announces a backlog can be behind that backlog. Pieces count only
 * while they wait behind a loss, since most others are no changes.
 */
function isArriving(origin, status) {
  const waiting = destination(status, origin.origin)?.undelivered_pieces ?? 0;
  const sizes = [origin.transactions_held, origin.staged_bytes, waiting];
  const last = arrivals.get(origin.origin) ?? { sizes, at: 0 };
  const at = sizes.some((size, index) => size > last.sizes[index]) ? Date.now() : last.at;
  arrivals.set(origin.origin, { sizes, at });
  return Date.now() - at < ARRIVING_MS;
}

const destination = (status, island) =>
  status.post.destinations.find((each) => each.island === island);

/** The later of a party's last message and its last sign of life on a link, as in the alarms. */
export function heardAt(status, party) {
  const link = status.post.neighbours.find((each) => each.neighbour === party);
  return Math.max(destination(status, party)?.heard_at ?? 0, link?.heard_at ?? 0);
}

/** Whether an origin's next heartbeat should have come, if the way from it is open. */
export function isOverdue(origin, status, lightTimes) {
  const age = Date.parse(status.time) - origin.last_heartbeat;
  return age > HEARTBEAT_MS + (lightTimes.get(origin.origin) ?? 0);
}

export const lightTimesOf = (status, plan) =>
  ways(plan, status.island, (ms, next) => ms + next.delay_ms);
