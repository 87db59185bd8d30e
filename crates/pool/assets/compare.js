// Several jobs on the same axes, and the keys in which their job files differ.

import { Refusal, byId, get } from "./api.js";
import { badge, element, jobLink, notice, show, table } from "./dom.js";
import * as format from "./format.js";
import { linePlot, metricPlots, middle, namesIn, own, swatch } from "./plots.js";

export const COMPARED_MAX = 8;
/** No model has this layer, so the server leaves the heat maps out. */
const NO_LAYER = 1 << 30;
/** The name and the parent have columns of their own, and the pool derives a fork's place in the data. */
const UNLISTED_KEYS = /^(name$|fork\.|data\.position\b)/;

const PLOTS = [
  { title: "Training loss", unit: format.shortLoss, value: (point) => point.loss },
  { title: "Held-out loss", unit: format.shortLoss, value: (point) => point.heldout_loss, dots: true },
  { title: "Gradient norm", unit: format.short, value: (point) => point.gradient_norm },
  { title: "Learning rate", unit: format.rate, floor: 0, value: (point) => point.learning_rate },
  {
    title: "Dropped assignments",
    unit: format.percent,
    floor: 0,
    ceiling: 0.001,
    value: (point) => point.dropped_share,
  },
  {
    title: "Rerouted assignments",
    unit: format.percent,
    floor: 0,
    ceiling: 0.001,
    value: (point) => point.rerouted_share,
  },
  { title: "Goodput", unit: format.compact, floor: 0, ceiling: 1, value: (point) => point.goodput },
];

const heldoutPlots = (points, field, words) =>
  namesIn(points, field).map((name) => ({
    title: `Held-out loss on ${words}${name}`,
    unit: format.shortLoss,
    value: (point) => own(point[field], name),
    dots: true,
  }));

export const compareAddress = (ids) => `#/compare/${ids.map(encodeURIComponent).map(byId).join(",")}`;

export function comparePage(main, wake, ids) {
  let runs = ids.slice(0, COMPARED_MAX).map((id) => ({ id, points: [], drawn: null }));
  const [summary, grid, span] = [element("div.card"), element("div.plots"), element("span.muted")];
  const showAll = element("button", { hidden: true, onclick: () => zoom(null) }, "Show all steps");
  const leftOut = element("div.stack");
  main.append(element("h1", "Compare"), leftOut, summary, element("div.row", span, showAll), grid);
  const plots = new Map();
  let range = null;
  function zoom(next) {
    range = next;
    wake();
  }

  function draw() {
    const timeline = overlay(runs);
    if (timeline.points.length === 0) return;
    const points = runs.flatMap((run) => run.points);
    const sources = heldoutPlots(points, "heldout_by_source", "");
    const sets = heldoutPlots(points, "heldout_by_set", "the set ");
    for (const { value, dots, ...plot } of [...PLOTS, ...sets, ...sources, ...metricPlots(points)]) {
      if (plots.has(plot.title)) continue;
      const series = runs.map((run, index) => ({
        label: label(run, runs),
        dots,
        value: ({ exact }) => exact[index] && value(exact[index]),
        shown: ({ around }) => around[index] && value(around[index]),
        covered: ({ around }) => around[index],
      }));
      plots.set(plot.title, linePlot({ ...plot, series }, zoom));
      grid.append(plots.get(plot.title).card);
    }
    plots.forEach((plot) => plot.draw(timeline));
    showAll.hidden = !range;
    const steps = [timeline.from_step, timeline.to_step].map(format.count).join("–");
    show(span, `Saved steps ${steps}. Drag across a plot to zoom.`);
  }

  /** A job that is deleted, or is another user's, does not take the others with it. */
  const noteRefusal = (run) => (error) => {
    if (!(error instanceof Refusal && [403, 404, 410].includes(error.status))) throw error;
    run.refusal = error;
  };

  function leaveOutRefused() {
    const refused = runs.filter((run) => run.refusal);
    if (refused.length === 0) return;
    if (refused.length === runs.length) throw refused[0].refusal;
    leftOut.append(...refused.map((run) => notice("warn", `${run.job?.name ?? run.id} is left out: ${run.refusal.message}`)));
    runs = runs.filter((run) => !run.refusal);
    plots.forEach((plot) => plot.close());
    plots.clear();
    grid.replaceChildren();
  }

  let turn = 0;
  async function refresh() {
    // A job can be submitted again with other keys. Reports are costly, so the jobs take turns.
    const reread = runs[turn++ % runs.length];
    const haveMore = await Promise.all(runs.map((run) => update(run, range, run === reread).catch(noteRefusal(run))));
    leaveOutRefused();
    show(summary, table(columns(runs), runs));
    draw();
    return haveMore.includes(true);
  }
  return { title: "Compare", refresh, close: () => plots.forEach((plot) => plot.close()) };
}

/** Fetches what is new of one job, and resolves to whether there is more to fetch. */
async function update(run, range, rereadsKeys) {
  run.job = await get(["jobs", run.id]);
  run.id = byId(run.job.id);
  if (rereadsKeys || !run.keys) run.keys = dottedKeys((await get(["jobs", run.id, "report"])).job_file);
  const lastStep = Math.min(run.job.saved_step, range?.to_step ?? Infinity);
  const wanted = JSON.stringify([range, lastStep]);
  if (wanted === run.drawn) return false;
  const hasSteps = lastStep >= (range?.from_step ?? 1);
  const timeline = hasSteps && (await get(["jobs", run.id, "timeline"], { layer: NO_LAYER, ...range }));
  const hasMore = hasSteps && timeline.to_step < lastStep;
  Object.assign(run, { points: hasSteps ? timeline.points : [], drawn: hasMore ? null : wanted });
  return hasMore;
}

/**
 * One timeline with a point wherever any job has one. Longer jobs have wider points, so each holds for every job
 * the point that is drawn `exact`ly there, if any, and the point `around` it, for the legend.
 */
function overlay(runs) {
  const all = runs.flatMap((run) => run.points);
  const points = [...new Map(all.map((point) => [middle(point), point]))]
    .sort(([one], [other]) => one - other)
    .map(([step, { first_step, last_step }]) => {
      const around = runs.map((run) => run.points.find((point) => step < point.last_step + 0.5));
      const exact = around.map((point) => (point && middle(point) === step ? point : null));
      return { first_step, last_step, exact, around };
    });
  const from_step = Math.min(...all.map((point) => point.first_step));
  return { from_step, to_step: Math.max(...all.map((point) => point.last_step)), points, recoveries: [] };
}

function label({ job }, runs) {
  return runs.filter((run) => run.job.name === job.name).length > 1 ? `${job.name} ${job.id}` : job.name;
}

function columns(runs) {
  const keys = new Set(runs.flatMap((run) => [...run.keys.keys()]));
  const differs = (key) => !UNLISTED_KEYS.test(key) && new Set(runs.map((run) => run.keys.get(key))).size > 1;
  const column = (key) => [key, (run) => element("code", run.keys.get(key) ?? "–")];
  return {
    Job: (run) =>
      element(
        "span.legend",
        element("span", swatch(runs.indexOf(run)), jobLink(run.job.id, label(run, runs))),
      ),
    State: ({ job }) => badge(job.state),
    ...(runs.some(({ job }) => job.parent) && {
      "Fork of": ({ job }) => (job.parent ? `${job.parent.id} at step ${format.count(job.parent.step)}` : "–"),
    }),
    "Saved step": ({ job }) => format.count(job.saved_step),
    ...Object.fromEntries([...keys].filter(differs).map(column)),
  };
}

/** The server writes job files with one key on each line. Tables that repeat are numbered from 1. */
function dottedKeys(jobFile) {
  const [keys, counts] = [new Map(), new Map()];
  let prefix = "";
  for (const line of jobFile.split("\n")) {
    const [heading, pair] = [line.match(/^(\[+)([^\]]+)\]+$/), line.match(/^(\S+|".*?") = (.*)$/)];
    if (pair) keys.set(prefix + pair[1], pair[2]);
    if (!heading) continue;
    prefix = "";
    heading[2].split(".").forEach((part, index, parts) => {
      const table = prefix + part;
      if (heading[1] === "[[" && index === parts.length - 1) counts.set(table, (counts.get(table) ?? 0) + 1);
      prefix = counts.has(table) ? `${table}[${counts.get(table)}].` : `${table}.`;
    });
  }
  return keys;
}
