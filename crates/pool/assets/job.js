// One job: its figures, plots and recoveries. Everything shown comes from saved steps.

import { byId, get } from "./api.js";
import { badge, element, jobLink, notice, show, table, tile } from "./dom.js";
import { sharesPicture } from "./experts.js";
import * as format from "./format.js";
import { heatPlot, linePlot, metricPlots, namesIn, own } from "./plots.js";
import { sweepLink } from "./sweep.js";

const BALANCE_PROMISE = 1.3;
const KINDS_OF_WORK = [
  "dense",
  "routing",
  "steering",
  "experts",
  "exchange",
  "optimizer",
  "checking",
  "waiting",
  "kernel",
  "saving",
  "evaluation",
];
const NAMES_SHOWN = 6;
const LOG_TONES = { warn: "span.warn", error: "span.bad" };

const LINE_PLOTS = [
  {
    title: "Loss",
    unit: format.shortLoss,
    series: [
      { label: "training", value: (point) => point.loss },
      { label: "held-out", value: (point) => point.heldout_loss, dots: true },
    ],
  },
  {
    title: "Gradient norm",
    unit: format.short,
    series: [
      { label: "before clipping", value: (point) => point.gradient_norm, tint: 2 },
      { label: "worst step", value: (point) => point.gradient_norm_peak, faint: true, tint: 5 },
    ],
  },
  {
    title: "Learning rate",
    unit: format.rate,
    floor: 0,
    series: [{ label: "applied", value: (point) => point.learning_rate, tint: 3 }],
  },
  {
    title: "Goodput",
    unit: format.compact,
    floor: 0,
    ceiling: 1,
    series: [{ label: "tokens a second, saved and not dropped", value: (point) => point.goodput }],
  },
  {
    title: "Dropped and rerouted assignments",
    unit: format.percent,
    floor: 0,
    ceiling: 0.001,
    series: [
      { label: "dropped", value: (point) => point.dropped_share },
      { label: "rerouted", value: (point) => point.rerouted_share },
      { label: "dropped in the worst step", value: (point) => point.dropped_share_peak, faint: true, tint: 5 },
    ],
  },
  {
    title: "Busiest host over the mean",
    summary: "worst",
    unit: format.times,
    floor: 1,
    limit: { value: BALANCE_PROMISE, label: "promised: 1.3×" },
    series: [{ label: "worst step", value: (point) => point.busiest_host, tint: 3 }],
  },
  {
    title: "Hottest expert over its share",
    summary: "worst",
    unit: format.times,
    floor: 1,
    ceiling: 1.25,
    series: [{ label: "worst step and layer", value: (point) => point.hottest_expert, tint: 2 }],
  },
  {
    title: "Where a step's time goes",
    unit: format.duration,
    floor: 0,
    stacked: true,
    series: KINDS_OF_WORK.map((kind) => ({ label: kind, value: (point) => point.seconds[kind] })),
  },
];

const heldoutPlot = (kind, labels) => ({
  title: `Held-out loss by ${kind}`,
  unit: format.shortLoss,
  series: labels.map((label) => ({ label, value: (point) => own(point[`heldout_by_${kind}`], label), dots: true })),
});

const HEAT_PLOTS = [
  {
    title: "Demand for each expert, over its share",
    scale: ({ demand_percent }) => {
      // From half to double, or narrower if all is more even than that, so that there is something to see.
      const reach = Math.min(2, Math.max(1.25, largest(demand_percent) / 100));
      return {
        cells: demand_percent,
        shade: (cell) => Math.log(cell / 100) / Math.log(reach),
        text: (cell) => format.times(cell / 100),
        ends: [1 / reach, reach].map(format.times),
      };
    },
  },
  {
    title: "Bias of each expert",
    scale: ({ bias_e4 }) => {
      const [reach, text] = [Math.max(1, largest(bias_e4)), (cell) => format.short(cell / 1e4)];
      return { cells: bias_e4, shade: (cell) => cell / reach, text, ends: [-reach, reach].map(text) };
    },
  },
];

const RECOVERY_COLUMNS = {
  "Next saved step": (recovery) => format.count(recovery.step),
  Saved: (recovery) => format.clock(recovery.saved_at),
  "Time without a save": (recovery) => format.duration(recovery.gap_seconds),
  "Time lost": (recovery) => format.duration(recovery.lost_seconds),
  "Computed again": ({ recomputed_steps }) => (recomputed_steps ? format.plural(recomputed_steps, "step") : "–"),
  Hosts: (recovery) => recovery.hosts,
  Change: ({ left, joined }) =>
    [names(left, "left"), names(joined, "joined")].filter(Boolean).join("; ") || "the same hosts",
  Cause: (recovery) => recovery.cause ?? usualCause(recovery),
};

const LOG_COLUMNS = {
  Time: (line) => format.clock(line.at),
  Event: (line) => element(LOG_TONES[line.level] ?? "span", line.message),
};

const largestSeen = new WeakMap();

function largest(columns) {
  if (!largestSeen.has(columns)) {
    largestSeen.set(columns, Math.max(...columns.map((column) => Math.max(0, ...column.map(Math.abs)))));
  }
  return largestSeen.get(columns);
}

function names(hosts, verb) {
  if (hosts.length === 0) return null;
  return `${hosts.length > NAMES_SHOWN ? format.plural(hosts.length, "host") : hosts.join(", ")} ${verb}`;
}

function usualCause({ left, joined }) {
  const onlyGrew = left.length === 0 && joined.length > 0;
  return onlyGrew ? "The job got more hosts." : "No fault is on record. The log lists pauses and resizes.";
}

// A stop on the same hosts that has no fault on record may be a pause or a wait in the queue, so it is counted apart.
function totalCost(recoveries) {
  if (recoveries.length === 0) return null;
  const isChange = ({ cause, left, joined }) => cause != null || left.length + joined.length > 0;
  const [changes, others] = [recoveries.filter(isChange), recoveries.filter((it) => !isChange(it))];
  const sum = (rows, field) => rows.reduce((total, row) => total + (row[field] ?? 0), 0);
  const lost = (rows) => format.duration(sum(rows, "lost_seconds"));
  const steps = sum(changes, "recomputed_steps");
  const again = steps ? `, with ${format.plural(steps, "step")} computed again` : "";
  const sentences = [
    changes.length > 0 && `${format.plural(changes.length, "change")} cost ${lost(changes)} in all${again}.`,
    others.length > 0 && `${format.plural(others.length, "stop")} with no fault on record took ${lost(others)}.`,
  ];
  return element("p.muted", sentences.filter(Boolean).join(" "));
}

export function jobPage(main, wake, id) {
  const view = { layer: 0, range: null };
  const change = (update) => {
    Object.assign(view, update);
    wake();
  };
  const zoom = (range) => change({ range });
  const plots = [
    ...LINE_PLOTS.map((plot) => linePlot(plot, zoom)),
    ...HEAT_PLOTS.map((plot) => heatPlot(plot, zoom)),
  ];
  const [heading, notices, tiles] = [element("div.row"), element("div.stack"), element("div.tiles")];
  const [span, recoveries, jobFile] = [element("span.muted"), element("div.card"), element("pre")];
  const showAll = element("button", { hidden: true, onclick: () => zoom(null) }, "Show all steps");
  const layers = element("select.push", {
    ariaLabel: "Layer",
    onchange: () => change({ layer: layers.selectedIndex }),
  });
  const shares = sharesPicture();
  const grid = element(
    "div.plots",
    plots.map((plot) => plot.card),
    shares.card,
  );
  const history = element("div.stack", { hidden: true }, element("div.row", span, showAll, layers), grid);
  const logLines = element("div");
  const log = element("details.card.log", { ontoggle: wake }, element("summary", "Log"), logLines);
  main.append(
    heading,
    notices,
    tiles,
    history,
    recoveries,
    log,
    element("details.card", element("summary", "Job file"), jobFile),
  );

  // The sources and the sets are known from the first evaluation on, and a fork may have more than its parent.
  const heldout = new Map();
  function addHeldoutPlot(points, kind) {
    const [labels, old] = [namesIn(points, `heldout_by_${kind}`), heldout.get(kind)];
    if (labels.every((label) => old?.labels.includes(label))) return;
    const plot = linePlot(heldoutPlot(kind, labels), zoom);
    (old?.plot ?? plots[0]).card.after(plot.card);
    old?.plot.close();
    old?.plot.card.remove();
    plots[old ? plots.indexOf(old.plot) : plots.length] = plot;
    heldout.set(kind, { labels, plot });
  }

  const plottedMetrics = new Set();
  function addMetricPlots(points) {
    for (const { value, ...plot } of metricPlots(points).filter(({ title }) => !plottedMetrics.has(title))) {
      plottedMetrics.add(plot.title);
      plots.push(linePlot({ ...plot, series: [{ label: "mean over tokens", value }] }, zoom));
      plots[LINE_PLOTS.length].card.before(plots.at(-1).card);
    }
  }

  let drawn = null;
  async function drawHistory(job, spike) {
    const query = { layer: view.layer, ...view.range };
    const lastStep = Math.min(job.saved_step, query.to_step ?? Infinity);
    const wanted = JSON.stringify([query, lastStep, spike]);
    if (wanted === drawn) return false;
    const timeline = await get(["jobs", byId(job.id), "timeline"], query);
    const hasMore = timeline.to_step < lastStep;
    drawn = hasMore ? null : wanted;
    const steps = [timeline.from_step, timeline.to_step].map(format.count).join("–");
    const whenNone = timeline.points.length > 0 ? `None within steps ${steps}.` : "No step is saved yet.";
    show(
      recoveries,
      element("h2", "Recoveries and resizes"),
      totalCost(timeline.recoveries),
      table(RECOVERY_COLUMNS, timeline.recoveries.toReversed(), whenNone),
    );
    if (timeline.points.length === 0) return hasMore;
    history.hidden = false;
    showAll.hidden = !view.range;
    show(span, describeSpan(timeline, hasMore));
    while (layers.length < timeline.layers) layers.add(new Option(`Heat maps of layer ${layers.length}`));
    ["set", "source"].forEach((kind) => addHeldoutPlot(timeline.points, kind));
    addMetricPlots(timeline.points);
    plots.forEach((plot) => plot.draw({ ...timeline, parent: job.parent, spike }));
    if (!hasMore) await shares.update(job, timeline.points, view.layer);
    return hasMore;
  }

  const page = { title: id, close: () => plots.forEach((plot) => plot.close()) };
  page.refresh = async () => {
    const job = await get(["jobs", id]);
    id = byId(job.id);
    page.title = job.name;
    const origin = `${job.id} · ${job.user} · submitted ${format.clock(job.submitted_at)}`;
    const digest =
      job.digest && element("code.muted.push", { title: job.digest }, `digest ${job.digest.slice(0, 16)}`);
    const parent =
      job.parent &&
      element("span.muted", "fork of ", jobLink(job.parent.id), ` at step ${format.count(job.parent.step)}`);
    const about = [element("span.muted", origin), parent, sweepLink(job), digest];
    show(heading, element("h1", job.name), badge(job.state), about);
    if (log.open) {
      const { lines } = await get(["jobs", byId(job.id), "logs"]);
      show(logLines, table(LOG_COLUMNS, lines.toReversed(), "Nothing has happened yet."));
    }
    // The reason must show even when the history cannot be read, which may be the very trouble.
    const reason = job.reason && notice(job.state === "failed" ? "bad" : "warn", job.reason);
    const report = await get(["jobs", byId(job.id), "report"]).catch((error) => {
      show(notices, reason);
      throw error;
    });
    show(
      notices,
      reason,
      report.recovering && notice("warn", `No step has been saved since this fault: ${report.recovering.cause}`),
      [...report.warnings, ...(job.model_notes ?? [])].map((warning) => notice("warn", warning)),
    );
    show(tiles, figures(job, report));
    show(jobFile, report.job_file);
    return drawHistory(job, report.recent?.spike);
  };
  return page;
}

function describeSpan({ from_step, to_step, steps_per_point }, hasMore) {
  const each = steps_per_point > 1 ? `, ${format.count(steps_per_point)} to a point` : "";
  const next = hasMore ? "Reading the rest…" : "Drag across a plot to zoom.";
  return `Saved steps ${format.count(from_step)}–${format.count(to_step)}${each}. ${next}`;
}

function archived({ archived_step, archived_at }) {
  if (archived_step == null) return null;
  const age = format.duration(Math.max(1, Math.round(Date.now() / 1000 - archived_at)));
  return tile("Archived step", format.count(archived_step), `${age} ago`);
}

function copiesTile(copies) {
  if (!copies) return null;
  const { fewest, wanted, fewest_domains, files_short, lost } = copies;
  const note = files_short > 0 ? `${format.plural(files_short, "file")} lack copies` : `in ${format.plural(fewest_domains, "failure domain")}`;
  return tile("Copies", `${Math.min(fewest, wanted)} of ${wanted}`, note, lost ? "bad" : files_short > 0 && "warn");
}

function figures(job, { recent, copies, recovering }) {
  const { step, share_done } = job.computing ?? {};
  const now = step ? `; ${Math.floor(100 * share_done)}% of step ${format.count(step)} computed` : "";
  const progress = tile("Saved step", format.count(job.saved_step), `of ${format.count(job.steps)}${now}`);
  const isTimed = job.state === "running" && job.seconds_left != null;
  const left =
    isTimed && tile("Time left", format.duration(job.seconds_left), `until ${format.clock(Date.now() / 1000 + job.seconds_left)}`);
  const held = job.hosts.length > 0 ? `${job.hosts.length} / ${job.hosts_wanted}` : "none now";
  const hosts = tile("Hosts", held, job.reserved_hosts > 0 ? `${job.reserved_hosts} reserved` : "");
  if (!recent) return [progress, left || null, archived(job), hosts, copiesTile(copies)];
  const span = `over the last ${format.plural(recent.to_step - recent.from_step + 1, "step")}`;
  const goodput = recent.tokens_per_second && recent.tokens_per_second * (1 - recent.dropped_share);
  const isTraining = job.state === "running" && !recovering;
  const earlier = goodput ? `${format.compact(goodput)} tokens a second when it last ran` : "";
  return [
    progress,
    left || null,
    archived(job),
    tile(
      "Loss",
      format.loss(recent.loss),
      recent.heldout_loss == null ? "nats" : `held-out ${format.loss(recent.heldout_loss)}`,
    ),
    isTraining
      ? tile("Goodput", goodput ? format.compact(goodput) : "–", "tokens a second")
      : tile("Goodput", "none now", earlier),
    tile(
      "Dropped",
      format.percent(recent.dropped_share),
      `${format.plural(recent.dropped, "assignment")}, and ${format.percent(recent.rerouted_share)} rerouted, ${span}`,
      (recent.dropped_share > 0.01 || recent.rerouted_share > 0.05) && "warn",
    ),
    tile(
      "Busiest host",
      format.times(recent.busiest_host),
      span,
      recent.busiest_host > BALANCE_PROMISE ? "bad" : "good",
    ),
    hosts,
    copiesTile(copies),
  ];
}
