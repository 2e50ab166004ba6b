// The panels that show a node's status.
import { bar, count, duration, element, metric, note, show, table, text } from "./format.js";

const MAX_ROWS = 25;

/** For each origin whose backlog is draining: the time and the size when it was first seen. */
const drains = new Map();

export function showAlarms(status) {
  show(
    "alarms",
    ...status.alarms.map((alarm) =>
      element(
        "div",
        "alarm",
        element("strong", "bad", `${alarm.kind}: ${alarm.subject}`),
        element("p", "", alarm.cause),
      ),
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
  const planned = (plan?.links ?? []).filter((link) => link.next);
  const last = planned.reduce((a, b) => (b.next.start_ms > a.next.start_ms ? b : a), planned[0]);
  const wait = last ? (last.next.start_ms - plan.now_ms) / 1000 : 0;
  show(
    "tiles",
    tile(
      "This node",
      status.answering ? "good" : "bad",
      status.answering ? "Answering" : "Refusing",
      `${status.node}, ${status.role}`,
    ),
    tile(
      "Oldest replica",
      stale ? "warn" : "",
      oldest.zone ? duration(oldest.age_s) : "None",
      `${count(stale)} of ${count(status.zones.length)} zones stale`,
    ),
    wait > 0
      ? tile("Next contact", "warn", `in ${duration(wait)}`, `${last.from} → ${last.to}`)
      : tile("Contacts", last ? "good" : "faint", last ? "Open" : "None", "by the plan"),
    tile(
      "Open tickets",
      "",
      count(status.tickets_open),
      `names requested so far: ${count(status.requests_sent)}`,
    ),
  );
}

export function showZones(status) {
  const wanted = document.getElementById("filter").value.trim().toLowerCase();
  const used = (zone) => (zone.age_s ?? 0) / Math.max(1, zone.stale_after_s);
  const zones = status.zones
    .filter((zone) => zone.zone.includes(wanted))
    .sort((a, b) => used(b) - used(a));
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

export function showBacklog(status) {
  if (!status.feeds) {
    show("backlog", note("The node is too busy to say, or is catching up."));
    return;
  }
  const now = Date.parse(status.time);
  const heard = (time) => (time ? `${duration((now - time) / 1000)} ago` : "never");
  const { origins, subscribers } = status.feeds;
  const work = (origin) => origin.transactions_behind + origin.staged_bytes;
  show(
    "backlog",
    ...limited(
      ["From", "Last heartbeat", "Still to come"],
      origins.toSorted((a, b) => work(b) - work(a)),
      (origin) => [origin.origin, heard(origin.last_heartbeat), progress(origin, now)],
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

/** The estimate is from the rate seen since this page first saw the drain. */
function progress(origin, now) {
  const left = origin.transactions_behind;
  if (!left) {
    drains.delete(origin.origin);
    return origin.zones_behind
      ? `zones to copy: ${count(origin.zones_behind)}, ${metric(origin.staged_bytes, "B")} received`
      : text("faint", "nothing announced");
  }
  if (left > (drains.get(origin.origin)?.size ?? 0)) {
    drains.set(origin.origin, { time: now, size: left });
  }
  const first = drains.get(origin.origin);
  const done = first.size - left;
  const estimate = done ? `, about ${duration((((now - first.time) / 1000) * left) / done)}` : "";
  return text("", `${count(left)} serials${estimate}`, bar("good", done / first.size));
}

export function showNodes({ node, role, cluster }) {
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
    return [name, state, count(peer.committed), disk(peer)];
  });
  const own = [
    `${node} (this)`,
    text(role === "catching-up" ? "warn" : "good", role),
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
