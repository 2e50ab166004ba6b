// The lookup box. After a miss it follows the ticket until the answer comes.
import { call, duration, element, instant, note, pause, show, text } from "./format.js";

let latest = 0;

export async function lookUp(form) {
  const mine = ++latest;
  const query = new URLSearchParams(
    [...new FormData(form)].map(([key, value]) => [key, value.trim()]),
  );
  let ticket = null;
  do {
    let shown;
    try {
      const answer = await call(
        ticket ? `v1/tickets/${encodeURIComponent(ticket)}` : `v1/lookup?${query}`,
      );
      ticket = answer.status === "pending" ? answer.ticket : null;
      shown = ticket ? pending(answer) : answered(answer);
    } catch (error) {
      shown = [element("p", "bad", error.message)];
    }
    if (mine === latest) {
      show("answer", ...shown);
    }
    await pause(1000);
  } while (ticket && mine === latest);
}

function pending(answer) {
  return [
    element("p", "", text("warn", "Pending."), ` Ticket ${answer.ticket}`),
    note(
      answer.expected_at
        ? `The reply is expected at ${instant(answer.expected_at)}, and will appear here.`
        : "The plan has no route for the request yet.",
    ),
  ];
}

function answered(answer) {
  const source = answer.zone
    ? ` from ${answer.zone} at serial ${answer.serial}, ${duration(answer.age_s)} old`
    : "";
  return [
    element(
      "p",
      "",
      text(answer.status === "ok" ? "good" : "warn", answer.status),
      source,
      text("warn", answer.stale ? " (stale)" : ""),
    ),
    element("pre", "", [...(answer.records ?? []), ...(answer.authority ?? [])].join("\n")),
  ];
}
