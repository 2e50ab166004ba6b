// The panels that show a node's status.
import {
  bar,
  count,
  duration,
  element,
  instant,
  metric,
  note,
  show,
  table,
  text,
} from "./format.js";
import { ways } from "./timeline.js";

const MAX_ROWS = 25;
const ALARMS_OF_A_KIND = 8;

/** An origin whose link is open sends a heartbeat at least this often. */
const HEARTBEAT_MS = 300000;

/** Data counts as arriving for this long after the last of it. */
const ARRIVING_MS = 5000;

/** For each origin whose backlog is draining: the time and the size when it was first seen. */
const drains = new Map();

/** For each origin: its last heartbeat, the pieces received, and when more last came without one. */
const arrivals = new Map();

/** A count of received serials is shown until none has come for this long. */
const LULL_MS = 60000;

/** For each origin: where that count began, and where it stands. */
const runs = new Map();

export function showAlarms(status) {
  const card = (alarm) =>
    element(
      "div",
      "alarm",
      element("strong", "bad", `${alarm.kind}: ${alarm.subject}`),
      text("faint", ` says ${alarm.node}`),
      element("p", "", alarm.cause),
    );
  const ofKind = (kind) => {
    const all = status.alarms.filter((alarm) => alarm.kind === kind);
    const more = all.length - ALARMS_OF_A_KIND;
    const cards = all.slice(0, ALARMS_OF_A_KIND).map(card);
    return more > 0 ? [...cards, note(`${kind}: and ${count(more)} more`)] : cards;
  };
  show("alarms", ...[...new Set(status.alarms.map((alarm) => alarm.kind))].flatMap(ofKind));
}

/** The node lists the sites that have been behind longest first. */
export function showSites({ sites = [], time }) {
  document.getElementById("fleet").hidden = sites.length < 2;
  const since = (ms) => duration((Date.parse(time) - ms) / 1000);
  const wanted = document.getElementById("site-filter").value.trim().toLowerCase();
  const behind = count(sites.filter((site) => site.behind_since).length);
  const silent = count(sites.filter((site) => site.silent).length);
  const bytes = sites.reduce((sum, site) => sum + site.month_bytes, 0);
  const total = `${count(sites.length)} sites: ${behind} behind, ${silent} silent`;
  show(
    "sites",
    note(`${total}, ${metric(bytes, "B")} this month`),
    ...limited(
      ["Site", "Link", "Last heard", "Behind for", "This month"],
      sites.filter((site) => site.site.includes(wanted)),
      (site) => [
        site.site,
        site.silent ? text("bad", "silent") : "ok",
        site.heard_at ? `${since(site.heard_at)} ago` : "never",
        site.behind_since ? text("warn", since(site.behind_since)) : text("faint", "current"),
        metric(site.month_bytes, "B"),
      ],
    ),
  );
}

export function showTiles(status, plan) {
  const tile = (title, className, value, detail) =>
    element(
      "div",
      "tile",
      text("faint", title),
      element("strong", className, value),
      text("faint", detail),
    );
  const oldest = status.zones.reduce((a, b) => ((b.age_s ?? 0) > a.age_s ? b : a), {
    age_s: 0,
    zone: "",
  });
  const stale = status.zones.filter((zone) => zone.stale).length;
  const unknown = (title) => tile(title, "faint", "Unknown", "this node is not current");
  show(
    "tiles",
    tile(
      "This node",
      status.answering ? "good" : "bad",
      status.answering ? "Answering" : "Refusing",
      `${status.node}, ${status.role}`,
    ),
    status.answering
      ? tile(
          "Oldest replica",
          stale ? "warn" : "",
          oldest.zone ? duration(oldest.age_s) : "None",
          `${count(stale)} of ${count(status.zones.length)} zones stale`,
        )
      : unknown("Oldest replica"),
    status.answering && plan ? tile(...contact(status, plan)) : unknown("Contacts"),
    status.answering
      ? tile(
          "Open tickets",
          "",
          count(status.tickets_open),
          `names requested so far: ${count(status.requests_sent)}`,
        )
      : unknown("Open tickets"),
  );
}

/** When the other islands can next be reached. */
function contact(status, plan) {
  const others = (list) => (list.length > 1 ? ` and ${count(list.length - 1)} more` : "");
  const own = plan.links.filter((link) => [link.from, link.to].includes(status.island));
  if (!plan.ways.length) {
    const why = own.length ? "the plan leads to no other island" : "the plan has no more";
    return ["Contacts", own.length ? "bad" : "faint", "None", why];
  }
  const silent = status.alarms.filter((alarm) => alarm.kind.endsWith("-silent"));
  if (silent.length) {
    const who = silent[0].subject + others(silent);
    return ["Contacts", "bad", "Silent", `${who}: out of reach until a link is mended`];
  }
  const reached = (way) => `${way.island} in ${duration((way.arrival_ms - plan.now_ms) / 1000)}`;
  const open = plan.ways.filter((way) => way.wait_ms <= 0);
  const closed = plan.ways.filter((way) => way.wait_ms > 0).sort((a, b) => a.wait_ms - b.wait_ms);
  const later = `reaches ${closed.slice(0, 2).map(reached).join(", ")}${others(closed.slice(1))}`;
  if (!open.length) {
    return ["Next contact", "warn", `in ${duration(closed[0].wait_ms / 1000)}`, later];
  }
  const now = open[0].island + others(open);
  return closed.length
    ? ["Contacts", "warn", "Partly open", `to ${now}; ${later}`]
    : ["Contacts", "", "Open", `to ${now}, by the plan`];
}

export function showZones(status) {
  if (!status.answering) {
    show("zones", note("Unknown: this node is not current."));
    return;
  }
  const wanted = document.getElementById("filter").value.trim().toLowerCase();
  const used = (zone) => (zone.age_s ?? 0) / Math.max(1, zone.stale_after_s);
  const zones = status.zones
    .filter((zone) => zone.zone.includes(wanted))
    .sort((a, b) => used(b) - used(a));
  if (!zones.length) {
    show("zones", note(wanted ? `No zone's name has "${wanted}" in it.` : "No zone is held."));
    return;
  }
  const age = (zone) => {
    if (zone.age_s === null || (zone.origin === status.island && zone.age_s === 0)) {
      const absent = zone.whole ? "withheld" : "nothing held yet";
      return text("faint", zone.age_s === null ? absent : "ours");
    }
    const words = `${duration(zone.age_s)} of ${duration(zone.stale_after_s)}`;
    return text(
      zone.stale ? "warn" : "",
      zone.stale ? `stale: ${words}` : words,
      bar(zone.stale ? "warn" : "good", used(zone)),
    );
  };
  show(
    "zones",
    ...limited(["Zone", "Serial", "Names", "Age and bound"], zones, (zone) => [
      zone.zone,
      zone.serial ?? "–",
      count(zone.names) + (zone.whole ? "" : " on demand"),
      age(zone),
    ]),
  );
}

export function showBacklog(status, plan) {
  if (!status.feeds || !status.answering) {
    show("backlog", note("Unknown: this node is not current, or too busy to say."));
    return;
  }
  const now = Date.parse(status.time);
  const heard = (time) => (time ? `${duration((now - time) / 1000)} ago` : "never");
  const { origins, subscribers } = status.feeds;
  const lightTimes = ways(plan, status.island, (ms, next) => ms + next.delay_ms);
  const isOverdue = (origin) =>
    now - origin.last_heartbeat > HEARTBEAT_MS + (lightTimes.get(origin.origin) ?? 0);
  const work = (origin) => origin.transactions_behind + origin.staged_bytes;
  show(
    "backlog",
    ...limited(
      ["From", "Last heartbeat", "Still to come"],
      origins.toSorted((a, b) => work(b) - work(a)),
      (origin) => [
        origin.origin,
        heard(origin.last_heartbeat),
        text("", progress(origin, status, now, isOverdue(origin)), ...received(origin, now)),
      ],
    ),
    ...limited(
      ["To", "Last heard", "Not yet acknowledged"],
      subscribers.toSorted((a, b) => b.backlog_bytes - a.backlog_bytes),
      (each) => [
        each.island + (each.origin === status.island ? "" : ` (${each.origin}'s zones)`),
        heard(each.last_heard),
        each.backlog_bytes
          ? `${metric(each.backlog_bytes, "B")} of history`
          : text("faint", "nothing"),
      ],
    ),
  );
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
      : text("faint", "nothing as of that heartbeat");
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
 * After a cut, the heartbeat that announces a backlog can be behind that backlog. A hub's pieces
 * may be of any feed, so only the origin's own count.
 */
function isArriving(origin, status) {
  const from = status.post.destinations.find((each) => each.island === origin.origin);
  const pieces = (from?.received_pieces ?? 0) + (from?.undelivered_pieces ?? 0);
  const last = arrivals.get(origin.origin);
  let at = 0;
  if (last?.heartbeat === origin.last_heartbeat) {
    at = pieces === last.pieces ? last.at : Date.now();
  }
  arrivals.set(origin.origin, { heartbeat: origin.last_heartbeat, pieces, at });
  return Date.now() - at < ARRIVING_MS;
}

export function showNodes({ node, role, answering, cluster }) {
  const peers = cluster.peers.map((peer) => {
    const name = peer.member.name;
    const running = peer.condition === "RUNNING";
    const state = peer.reachable
      ? text(
          running ? "good" : "warn",
          running ? (name === cluster.leader ? "leader" : "follower") : "catching-up",
        )
      : text(
          "bad",
          peer.silent_ms < 0 ? "never heard" : `silent for ${duration(peer.silent_ms / 1000)}`,
        );
    return peer.reachable
      ? [name, state, count(peer.committed), disk(peer)]
      : [name, state, text("faint", "unknown"), text("faint", "unknown")];
  });
  const own = [
    `${node} (this)`,
    answering ? text("good", role) : text("bad", `${role}, refusing`),
    count(cluster.committed),
    disk(cluster),
  ];
  show("nodes", table(["Node", "State", "Log position", "Disk"], [own, ...peers]));
}

const disk = (node) => (node.disk_nearly_full ? text("bad", "nearly full") : "ok");

function limited(headings, items, cells) {
  const more = items.length > MAX_ROWS ? [note(`and ${count(items.length - MAX_ROWS)} more`)] : [];
  return items.length ? [table(headings, items.slice(0, MAX_ROWS).map(cells)), ...more] : [];
}
