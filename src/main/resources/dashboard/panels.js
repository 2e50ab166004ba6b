// The panels that show a node's status.
import { heardAt, isOverdue, lightTimesOf } from "./backlog.js";
import {
  bar,
  count,
  duration,
  element,
  limited,
  metric,
  note,
  show,
  table,
  text,
} from "./format.js";

const ALARMS_OF_A_KIND = 8;

/** Stale zones raise no alarm, since a blackout may be planned, but they must not look well. */
export function showHealth({ health, summary, island, zones }) {
  const stale = health === "ok" ? zones.filter((zone) => zone.stale).length : 0;
  const which = stale === 1 ? "1 zone is" : `${count(stale)} zones are`;
  show(
    "health",
    stale
      ? text("warn", `${island} has no alarm, but ${which} stale`)
      : text(health === "ok" ? "good" : "bad", summary),
  );
}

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
export function showSites(status) {
  const { sites = [], time } = status;
  document.getElementById("fleet").hidden = sites.length < 2;
  const since = (ms) => duration((Date.parse(time) - ms) / 1000);
  const wanted = document.getElementById("site-filter").value.trim().toLowerCase();
  const standing = (site) => (site.silent ? text("warn", "unknown") : text("faint", "current"));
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
        site.heard_at ? `${since(heardAt(status, site.site))} ago` : "never",
        site.behind_since ? text("warn", since(site.behind_since)) : standing(site),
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
    tile("Hit rate", "", ...hitRate(status.lookups)),
  );
}

/** Only names that are held on demand can miss, so only they count. */
function hitRate({ fetched = 0, missed = 0 } = {}) {
  const all = fetched + missed;
  return all
    ? [
        `${Math.floor((1000 * fetched) / all) / 10}%`,
        `${count(fetched)} fetched, ${count(missed)} missed on this node`,
      ]
    : ["None", "no lookup of a name held on demand yet"];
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
    const planned = nextContact(silent[0].subject, own, plan);
    return ["Contacts", "bad", "Silent", `${who}: no answer yet; ${planned}`];
  }
  const reached = (way) => `${way.island} in ${duration((way.arrival_ms - plan.now_ms) / 1000)}`;
  const open = plan.ways.filter((way) => way.wait_ms <= 0);
  const closed = plan.ways.filter((way) => way.wait_ms > 0).sort((a, b) => a.wait_ms - b.wait_ms);
  const later = `reaches ${closed.slice(0, 2).map(reached).join(", ")}${others(closed.slice(1))}`;
  if (!open.length) {
    return ["Next contact", "warn", `in ${duration(closed[0].wait_ms / 1000)}`, later];
  }
  const behind = status.alarms.filter((alarm) => alarm.kind === "feed-behind");
  if (behind.length) {
    return ["Contacts", "warn", "Catching up", `with ${behind[0].subject + others(behind)}`];
  }
  const lightTimes = lightTimesOf(status, plan);
  const unheard = (status.feeds?.origins ?? []).filter(
    (origin) =>
      open.some((way) => way.island === origin.origin) &&
      isOverdue(origin, status, lightTimes) &&
      status.zones.some((zone) => zone.stale && zone.origin === origin.origin),
  );
  if (unheard.length) {
    const who = unheard[0].origin + others(unheard);
    return ["Contacts", "warn", "Waiting", `${who}: no recent heartbeat; a contact is planned now`];
  }
  const now = open[0].island + others(open);
  return closed.length
    ? ["Contacts", "warn", "Partly open", `to ${now}; ${later}`]
    : ["Contacts", "", "Open", `to ${now}, by the plan`];
}

/** What the plan says of the way to an island, or of an own link to a relay. */
function nextContact(party, ownLinks, plan) {
  const link = ownLinks.find((each) => each.to === party && each.next);
  const way = plan.ways.find((each) => each.island === party);
  if (!way && !link) {
    return "see its contacts in the plan";
  }
  const wait = way ? way.wait_ms : link.next.start_ms - plan.now_ms;
  return wait > 0 ? `next contact in ${duration(wait / 1000)}` : "a contact is planned now";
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
