import { call, instant, pause, show, text } from "./format.js";
import { lookUp } from "./lookup.js";
import { showAlarms, showBacklog, showNodes, showTiles, showZones } from "./panels.js";
import { refreshTimeline } from "./timeline.js";

const MIN_PAUSE_MS = 1000;

/** A node with many zones takes longer to describe, and is asked that much less often. */
const PAUSE_FACTOR = 20;

async function refresh() {
  const status = await call("v1/status");
  // A node that is catching up may not have the plan yet.
  const plan = await refreshTimeline().catch(() => null);
  document.title = `${status.node} · Interisland`;
  document.getElementById("filter").oninput = () => showZones(status);
  show("island", status.island);
  show("clock", text("faint", `Mission time ${instant(status.time)}`));
  for (const panel of [showAlarms, showTiles, showZones, showBacklog, showNodes]) {
    panel(status, plan);
  }
}

document.getElementById("span").onchange = refreshTimeline;
document.getElementById("lookup").onsubmit = (event) => {
  event.preventDefault();
  lookUp(event.target);
};

for (;;) {
  const started = performance.now();
  let outdated = false;
  if (!document.hidden) {
    await refresh().catch((error) => {
      outdated = true;
      show(
        "clock",
        text("bad", `This node does not answer (${error.message}). What is shown is out of date.`),
      );
    });
    document.querySelector("main").classList.toggle("outdated", outdated);
  }
  await pause(
    outdated ? MIN_PAUSE_MS : Math.max(MIN_PAUSE_MS, PAUSE_FACTOR * (performance.now() - started)),
  );
}
