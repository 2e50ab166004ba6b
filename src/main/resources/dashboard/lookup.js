// The lookup box. After a miss it follows the ticket until the answer comes.
import { call, duration, element, instant, note, pause, show, text } from "./format.js";

const NO_SUCH_TICKET =
  "This island has no such ticket. An answered one may be dropped for room after 30 days.";

let latest = 0;
let missionTime = null;

/** Takes the node's time, which may be far from the browser's. */
export function noteTime(time) {
  missionTime = time;
}

/** A node that does not answer leaves the last time that it gave. */
async function asOf(answer) {
  const plan = answer.silent
    ? null
    : await call("v1/contacts?before_s=0&after_s=1").catch(() => null);
  if (plan) {
    return `as of ${instant(plan.now_ms)}`;
  }
  return missionTime ? `some time after ${instant(missionTime)}` : "at an unknown time";
}

export function lookUp(form) {
  const fields = [...new FormData(form)].map(([key, value]) => [key, value.trim()]);
  return follow(new URLSearchParams(fields), null);
}

/** The page's address keeps the ticket, so a reload or a bookmark goes on following it. */
export function resumeTicket() {
  const ticket = new URLSearchParams(location.hash.slice(1)).get("ticket");
  return ticket && follow(null, ticket);
}

async function follow(query, first) {
  const mine = ++latest;
  let ticket = first;
  const remember = () =>
    history.replaceState(null, "", ticket ? `#${new URLSearchParams({ ticket })}` : "#");
  remember();
  show("ticket");
  show("answer", note("Asking…"));
  do {
    const answer = await call(
      ticket ? `v1/tickets/${encodeURIComponent(ticket)}` : `v1/lookup?${query}`,
    ).catch((error) => error);
    const isPending = answer.status === "pending" || answer.awaiting;
    const when = isPending ? "" : await asOf(answer);
    if (mine !== latest) {
      return;
    }
    if (answer instanceof Error) {
      const words = ticket && answer.final ? NO_SUCH_TICKET : answer.message;
      show("answer", element("p", "bad", words), note(`This was so ${when}.`));
      ticket = answer.final ? null : ticket;
    } else if (isPending) {
      ticket = answer.ticket;
      remember();
      show("ticket", "Ticket ", element("code", "", ticket));
      show("answer", ...pending(answer, answer.name ?? query.get("name")));
    } else {
      ticket = null;
      const name = answer.name ?? query.get("name");
      show("answer", ...answered(answer), note(`For ${name}, ${when}.`));
    }
    await pause(1000);
  } while (ticket && mine === latest);
}

function pending(answer, name) {
  return [
    element("p", "", text("warn", "Pending."), ` For ${name}`),
    note(
      answer.expected_at
        ? `The reply is expected at ${instant(answer.expected_at)}, and will appear here.`
        : answer.link_silent
          ? "The link is silent. The reply will come once it works again."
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
