// The two pages that every user may see: the queue and the hosts.

import { get } from "./api.js";
import { COMPARED_MAX, compareAddress } from "./compare.js";
import { badge, element, jobLink, show, table, tile } from "./dom.js";
import * as format from "./format.js";
import { sweepLink } from "./sweep.js";

const ENDED_SHOWN = 100;
const REASON_LENGTH_MAX = 300;
const WAYS_OF_LEAVING = { notice: "after a notice", drain: "after a drain", lost: "without warning" };
const STATE_ORDER = ["unconfirmed", "stalled", "running", "queued", "paused"];

const inState = (items, ...states) => items.filter((item) => states.includes(item.state));

const stepsDone = ({ saved_step, computing }) => (computing ? computing.step - 1 + computing.share_done : saved_step);

/** A traceback says where it comes from in its first line, and what went wrong in its last. The job's page has all of it. */
function briefly(reason) {
  const lines = reason.trim().split("\n");
  const text = lines.length > 1 ? `${lines[0]} … ${lines.at(-1)}` : lines[0];
  const half = REASON_LENGTH_MAX / 2;
  return text.length > REASON_LENGTH_MAX ? `${text.slice(0, half)} … ${text.slice(-half)}` : text;
}

const JOB_COLUMNS = {
  Job: (job) =>
    element(
      "div.row.wrapping",
      element("span.name", { title: job.name }, jobLink(job.id, job.name)),
      element("code.name.muted", { title: job.id }, job.id),
      sweepLink(job),
    ),
  User: (job) => element("span.name", { title: job.user }, job.user),
  State: (job) => badge(job.state),
  "Saved steps": (job) =>
    job.steps &&
    element(
      "div.row",
      element("progress", { max: job.steps, value: stepsDone(job) }),
      `${format.count(job.saved_step)} / ${format.count(job.steps)}`,
    ),
  Left: (job) => (job.state === "running" && job.seconds_left != null ? format.duration(job.seconds_left) : null),
  Loss: (job) => (job.loss != null ? format.loss(job.loss) : null),
  Hosts: (job) => job.hosts && `${job.hosts.length} / ${job.hosts_wanted}`,
  Priority: (job) => job.priority,
  Submitted: (job) => format.clock(job.submitted_at),
  Reason: (job) => job.reason && briefly(job.reason),
};

const HOST_COLUMNS = {
  Host: (host) => host.id,
  State: (host) => badge(host.state),
  Job: (host) => host.job && jobLink(host.job),
  Address: (host) => element("code", host.address),
  "Failure domain": (host) => host.failure_domain,
  Kind: (host) => (host.spot ? "spot" : "stable"),
  Memory: (host) => format.bytes(host.memory_bytes),
  // Nothing is known of a disk that this leader has yet to list.
  Stored: (host) => format.bytes(host.disk_free_bytes == null ? null : host.stored_bytes),
  "Free disk": (host) => format.bytes(host.disk_free_bytes),
  Reason: (host) => host.reason,
};

function describeDeparture({ host, at, how, spot }) {
  const words = `${spot ? "spot" : "stable"} host ${host} left ${WAYS_OF_LEAVING[how]}`;
  return element("li", element("span.muted", format.clock(at)), " ", element(how === "lost" ? "span.warn" : "span", words));
}

export function queuePage(main, wake) {
  const [tiles, active, ended] = [element("div.tiles"), element("div.card"), element("div.card")];
  const chosen = new Set();
  const filter = element("input.push", {
    type: "search",
    placeholder: "Filter by name, id or user",
    ariaLabel: "Filter",
    oninput: wake,
  });
  const compare = element(
    "button",
    {
      disabled: true,
      title: `Tick 2 to ${COMPARED_MAX} jobs`,
      onclick: () => (location.hash = compareAddress([...chosen])),
    },
    "Compare",
  );
  const choose = (id) => (event) => {
    if (event.target.checked) chosen.add(id);
    else chosen.delete(id);
    enableCompare();
  };
  const enableCompare = () => (compare.disabled = chosen.size < 2 || chosen.size > COMPARED_MAX);
  const tick = ({ id, name }) =>
    element("input", {
      type: "checkbox",
      ariaLabel: `Compare ${name}`,
      checked: chosen.has(id),
      onchange: choose(id),
    });
  const columns = { "": tick, ...JOB_COLUMNS };
  const matches = (job) =>
    `${job.name} ${job.id} ${job.user}`.toLowerCase().includes(filter.value.toLowerCase());
  main.append(element("div.row", element("h1", "Queue"), filter, compare), tiles, active, ended);
  async function refresh() {
    const [jobs, hosts] = await Promise.all([get(["jobs"]), get(["hosts"])]);
    const listed = new Set(jobs.map((job) => job.id));
    chosen.forEach((id) => listed.has(id) || chosen.delete(id));
    enableCompare();
    const [running, stalled] = [inState(jobs, "running"), inState(jobs, "stalled", "unconfirmed")];
    const users = new Set(running.map((job) => job.user));
    const live = hosts.length - inState(hosts, "down").length;
    show(
      tiles,
      tile("Running", running.length, `for ${format.plural(users.size, "user")}`),
      tile("Waiting", inState(jobs, "queued").length, `and ${inState(jobs, "paused").length} paused`),
      tile("Stalled", stalled.length, "they go on by themselves", stalled.length > 0 && "warn"),
      tile("Hosts in use", inState(hosts, "busy").length, `of ${format.count(live)} connected`),
    );
    const open = STATE_ORDER.flatMap((state) => inState(jobs, state)).filter(matches);
    const hint = ["Nothing is queued. ", element("code", "trimtab submit JOB.toml"), " adds a job."];
    show(
      active,
      element("h2", "Active"),
      table(columns, open, filter.value ? "No active job matches." : hint),
    );
    const past = inState(jobs, "done", "failed", "cancelled").filter(matches).reverse();
    const heading =
      past.length > ENDED_SHOWN ? `Ended: the newest ${ENDED_SHOWN} of ${past.length}` : "Ended";
    show(
      ended,
      element("h2", heading),
      table(
        columns,
        past.slice(0, ENDED_SHOWN),
        filter.value ? "No ended job matches." : "No job has ended yet.",
      ),
    );
  }
  return { title: "Queue", refresh };
}

export function hostsPage(main) {
  const [tiles, fleet, list] = [element("div.tiles"), element("div.card.fleet"), element("div.card")];
  const gone = element("div.card");
  main.append(element("h1", "Hosts"), tiles, fleet, list, gone);
  async function refresh() {
    const [hosts, departures] = await Promise.all([get(["hosts"]), get(["departures"])]);
    hosts.sort((a, b) => a.id.localeCompare(b.id, "en", { numeric: true }));
    const [down, away] = [
      inState(hosts, "down"),
      inState(hosts, "set_aside", "quarantined", "storage", "draining", "drained", "unconfirmed"),
    ];
    const domains = new Set(hosts.map((host) => host.failure_domain).filter(Boolean));
    show(
      tiles,
      tile("Hosts", hosts.length, `in ${format.plural(domains.size, "failure domain")}`),
      tile("Busy", inState(hosts, "busy").length, `and ${inState(hosts, "idle").length} idle`),
      tile("Set aside", away.length, "resting, draining, unconfirmed or storage only"),
      tile("Down", down.length, "not connected", down.length > 0 && "bad"),
    );
    show(
      fleet,
      hosts.map((host) => element(`span.${host.state}`, { title: `${host.id}: ${host.state}` })),
    );
    const troubledFirst = [...down, ...away, ...inState(hosts, "busy", "idle")];
    show(list, table(HOST_COLUMNS, troubledFirst, "No host has connected yet."));
    const items = departures.toReversed().map(describeDeparture);
    show(gone, element("h2", "Recent departures"), items.length > 0 ? element("ul", items) : element("p.muted", "No host has left lately."));
  }
  return { title: "Hosts", refresh };
}
