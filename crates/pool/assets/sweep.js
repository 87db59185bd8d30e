// A sweep: one plot of its held-out losses, and one table.

import { get } from "./api.js";
import { badge, element, jobLink, show, table } from "./dom.js";
import * as format from "./format.js";
import { linePlot, swatch } from "./plots.js";

export const sweepLink = ({ user, sweep }) =>
  sweep && element("a", { href: `#/sweeps/${[user, sweep].map(encodeURIComponent).join("/")}` }, `sweep ${sweep}`);

const text = (value) => (typeof value === "string" ? value : (JSON.stringify(value) ?? "–"));
const loss = (value) => (value == null ? "–" : format.loss(value));
const lastEvaluated = (run) => run.evaluations.at(-1)?.step ?? 0;

export function sweepPage(main, wake, user, name) {
  const [grid, list] = [element("div.plots"), element("div.card")];
  const showAll = element("button", { hidden: true, onclick: () => zoom(null) }, "Show all steps");
  main.append(element("div.row", element("h1", `Sweep ${name}`), showAll), grid, list);
  let [plot, plotted, range] = [null, null, null];
  function zoom(next) {
    range = next;
    showAll.hidden = !range;
    wake();
  }

  function draw(runs) {
    const ids = runs.map((run) => run.id).join();
    if (ids !== plotted) {
      plot?.close();
      const series = runs.map((run, index) => ({
        label: `${Object.values(run.values).map(text).join(", ") || run.name}:`,
        value: (point) => point.losses[index],
        dots: true,
      }));
      plot = linePlot({ title: "Held-out loss", unit: format.shortLoss, series, spread: 2 }, zoom);
      plot.card.classList.add("wide", "whole");
      grid.replaceChildren(plot.card);
      plotted = ids;
    }
    const steps = new Map();
    runs.forEach(({ evaluations }, index) => {
      for (const { step, heldout_loss } of evaluations) {
        if (!steps.has(step)) steps.set(step, { first_step: step, last_step: step, losses: [] });
        steps.get(step).losses[index] = heldout_loss;
      }
    });
    const { from_step, to_step } = range ?? { from_step: 1, to_step: Math.max(1, ...runs.map(lastEvaluated)) };
    const points = [...steps.values()].filter(({ last_step }) => from_step <= last_step && last_step <= to_step);
    plot.draw({ from_step, to_step, points: points.sort((a, b) => a.last_step - b.last_step), recoveries: [] });
  }

  async function refresh() {
    const { runs } = await get(["sweeps", user, name]);
    const keys = [...new Set(runs.flatMap((run) => Object.keys(run.values)))];
    const columns = {
      Job: (run) => element("span.legend", element("span", swatch(runs.indexOf(run)), jobLink(run.id, run.name))),
      ...Object.fromEntries(keys.map((key) => [key, (run) => element("code", text(run.values[key]))])),
      State: (run) => badge(run.state),
      "Saved step": (run) => `${format.count(run.saved_step)} / ${format.count(run.steps)}`,
      Loss: (run) => loss(run.loss),
      "Held-out": (run) => loss(run.heldout_loss),
      Reason: (run) => run.reason,
    };
    const ranked = runs.toSorted((a, b) => lastEvaluated(b) - lastEvaluated(a) || a.heldout_loss - b.heldout_loss);
    show(list, table(columns, ranked));
    draw(runs);
  }
  return { title: name, refresh, close: () => plot?.close() };
}
