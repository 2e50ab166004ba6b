import { showBacklog } from "./backlog.js";
import { call, instant, note, pause, show, text } from "./format.js";
import { lookUp, noteTime, resumeTicket } from "./lookup.js";
import { showAlarms, showHealth, showNodes, showSites, showTiles, showZones } from "./panels.js";
import { refreshTimeline } from "./timeline.js";

const MIN_PAUSE_MS = 1000;
const MAX_PAUSE_MS = 10000;

/** A node with many zones takes longer to describe, and is asked that much less often. */
const PAUSE_FACTOR = 20;

/** How late a refresh may be before what is shown counts as out of date. */
const GRACE_MS = 2500;

/** A node that has been quiet for this long is asked for a sign of life, which costs it little. */
const QUIET_MS = 1500;

/** The quickest of these is what a refresh costs. One slow reply says nothing of the next. */
let recentMs = [0, 0];
let freshUntil = Date.now() + 2 * GRACE_MS;
let heardAt = Date.now();
let probing = false;
let shown = null;

async function refresh() {
  const started = Date.now();
  const status = await call("v1/status");
  const plan = await drawPlan(status);
  const last = recentMs.at(-1);
  recentMs = [...recentMs.slice(-2), Date.now() - started];
  // A node that stalled may have given its status before that. One that is always slow passes.
  if (Date.now() - started > GRACE_MS + 2 * last) {
    outdate("this node has not answered lately");
    return 0;
  }
  shown = status;
  document.title = `${status.node} · Interisland`;
  show("island", status.island);
  showHealth(status);
  noteTime(status.time);
  show("clock", text("faint", `Mission time ${instant(status.time)} · version ${status.version}`));
  for (const panel of [showAlarms, showTiles, showSites, showZones, showBacklog, showNodes]) {
    panel(status, plan);
  }
  document.querySelector("main").classList.remove("outdated");
  heardAt = Date.now();
  const usual = Math.min(...recentMs);
  const wait = Math.min(MAX_PAUSE_MS, Math.max(MIN_PAUSE_MS, PAUSE_FACTOR * usual));
  freshUntil = Date.now() + wait + 2 * usual + GRACE_MS;
  return wait;
}

/** A node that is catching up may not have the plan yet. */
function drawPlan(status) {
  return refreshTimeline(status).catch((error) => {
    if (!error.refused) {
      throw error;
    }
    show("timeline", note("Unknown: this node cannot give the plan now."));
    return null;
  });
}

function outdate(why) {
  show("health", text("bad", `Health unknown: ${why}. What is shown is out of date.`));
  document.querySelector("main").classList.add("outdated");
}

function failed(error) {
  outdate(error.silent ? "this node does not answer" : error.message);
}

/** A paused node fails no call, and a hidden or sleeping page makes none. */
function checkAge() {
  if (document.querySelector("main.outdated")) {
    return;
  }
  if (Date.now() > Math.min(freshUntil, heardAt + QUIET_MS + GRACE_MS)) {
    outdate("this node has not answered lately");
  } else if (Date.now() > heardAt + QUIET_MS && !probing && !document.hidden) {
    probe();
  }
}

/** Refreshes may be far apart. A refusal is a sign of life too. */
async function probe() {
  probing = true;
  if (await call("healthz").catch((error) => error.refused)) {
    heardAt = Date.now();
  }
  probing = false;
}

document.getElementById("span").onchange = () => shown && drawPlan(shown).catch(failed);
document.getElementById("filter").oninput = () => shown && showZones(shown);
document.getElementById("site-filter").oninput = () => shown && showSites(shown);
document.getElementById("lookup").onsubmit = (event) => {
  event.preventDefault();
  lookUp(event.target);
};
window.onhashchange = resumeTicket;
document.onvisibilitychange = checkAge;
setInterval(checkAge, 250);
resumeTicket();

for (;;) {
  let wait = MIN_PAUSE_MS;
  try {
    wait = document.hidden ? wait : await refresh();
  } catch (error) {
    failed(error);
  }
  await pause(wait);
}
