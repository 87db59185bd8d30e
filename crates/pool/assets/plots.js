// Plots of a timeline, on uPlot. They share the step axis, the cursor and the zoom.
//
// Each is { card, draw(timeline), redraw(), close() }.

import { element, show } from "./dom.js";
import * as format from "./format.js";

const WHOLE_STEPS = [0, 1, 2, 3, 4, 5, 6, 7].flatMap((power) =>
  [1, 2, 5].map((first) => first * 10 ** power),
);
const HEADROOM = 1.12;
const SERIES_COLOURS = 12;
const METRIC_PLOTS_MAX = 48;

const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
const channels = (name) => [1, 3, 5].map((at) => parseInt(colour(name).slice(at, at + 2), 16));
const tintOf = (index) => colour(`series-${index % SERIES_COLOURS}`);

export const middle = (point) => (point.first_step + point.last_step) / 2;
const stepsOf = ({ first_step, last_step }) =>
  first_step === last_step
    ? `step ${format.count(last_step)}`
    : `steps ${format.count(first_step)}–${format.count(last_step)}`;
/** The names under `heldout_by_source` or `heldout_by_set`. */
export const namesIn = (points, field) => [...new Set(points.flatMap((point) => Object.keys(point[field])))].sort();

/** A user's name may be one that every object inherits, such as `constructor`. */
export const own = (table, name) => (Object.hasOwn(table, name) ? table[name] : undefined);

/** A plot for each of the model's own metrics, as far as a page can show them. */
export const metricPlots = (points) =>
  [...new Set(points.flatMap((point) => Object.keys(point.metrics)))]
    .sort()
    .slice(0, METRIC_PLOTS_MAX)
    .map((name) => ({ title: `Metric ${name}`, unit: format.short, value: (point) => own(point.metrics, name) }));

export function swatch(index) {
  const node = element("i");
  node.style.background = tintOf(index);
  return node;
}

/**
 * Lines, or with `stacked` areas. Each of `series` is { label, value(point), shown(point)?, covered(point)?, faint?, dots? },
 * where `shown` is for the legend, and `covered` has the steps of that figure. `summary` says what a point shows of several
 * steps. `floor` pins the bottom of the axis, `ceiling` is the least that its top may be, and
 * `limit` draws a line. A plot with no floor can be switched to a logarithmic axis. On its linear one, the top is at most
 * `spread` times the bottom.
 */
export function linePlot({ title, series, unit, floor, ceiling = 0, limit, spread, stacked, summary }, zoom) {
  const tint = (index) => tintOf(series[index].tint ?? index);
  const range = (_, low, high) =>
    floor == null
      ? uPlot.rangeNum(low, spread && !isLog() ? Math.min(high, spread * low) : high, 0.1, true)
      : [floor, floor + HEADROOM * (Math.max(high ?? 0, limit?.value ?? 0, ceiling) - floor || 1)];
  const lines = series.map(({ faint, dots }, index) => ({
    stroke: tint(index) + (faint ? "66" : ""),
    fill: stacked ? tint(index) : undefined,
    width: stacked ? 0 : faint ? 1 : 1.6,
    spanGaps: true,
    points: dots ? { show: true, size: 5, fill: tint(index) } : { show: (plot) => plot.data[0].length === 1 },
  }));
  const legend = (timeline, index) =>
    series.map(({ label, value, shown = value, covered = (point) => point, tint }, order) => {
      const point =
        index == null ? timeline.points.findLast((point) => value(point) != null) : timeline.points[index];
      const hasFigure = point && shown(point) != null;
      const figure = element("b", hasFigure ? unit(shown(point)) : "–");
      const steps = hasFigure && stepsOf(covered(point));
      const note = steps && steps !== stepsOf(timeline.points.at(index ?? -1)) ? ` (${steps})` : null;
      return element("span", swatch(tint ?? order), `${label} `, figure, note);
    });
  const isLog = () => logSwitch?.ariaPressed === "true";
  const height = (value) => (!isLog() ? (value ?? null) : value > 0 ? Math.log10(value) : null);
  const columns = ({ points }) => {
    if (!stacked) return series.map(({ value }) => points.map((point) => height(value(point))));
    const upTo = (point, last) => series.slice(0, last + 1).reduce((sum, { value }) => sum + value(point), 0);
    return series.map((_, last) => points.map((point) => upTo(point, last))).reverse();
  };
  const onclick = () => {
    logSwitch.ariaPressed = String(!isLog());
    plot.redraw();
  };
  const logSwitch = floor == null ? element("button.switch", { ariaPressed: "false", onclick }, "log") : null;
  const plot = frame(
    {
      title,
      summary,
      control: logSwitch,
      unit: (tick) => unit(isLog() ? 10 ** tick : tick),
      range,
      lines: stacked ? lines.reverse() : lines,
      columns,
      legend,
      overlay: (plot) => limit && drawLimit(plot, limit),
    },
    zoom,
  );
  return plot;
}

/** Experts by steps. `scale(timeline)` gives { cells, shade(cell) from -1 to 1, text(cell), ends }. */
export function heatPlot({ title, scale }, zoom) {
  const rowCount = ({ experts, experts_per_row }) => Math.ceil(experts / experts_per_row);
  const legend = (timeline, index, expert) => {
    const { cells, text, ends } = scale(timeline);
    const key = element("span", ends[0], element("i.ramp"), ends[1]);
    const perRow = timeline.experts_per_row;
    const row = Math.floor(expert / perRow);
    const cell = cells[index]?.[row];
    if (cell == null) return [key, perRow > 1 ? `a row shows the most extreme of ${perRow} experts` : null];
    const who =
      perRow > 1
        ? `experts ${row * perRow}–${Math.min(timeline.experts, (row + 1) * perRow) - 1}`
        : `expert ${row}`;
    return [key, element("span", `${who} `, element("b", text(cell)))];
  };
  const overlay = (plot, timeline) => {
    const image = paint(scale(timeline), rowCount(timeline));
    const edge = (step) => Math.round(plot.valToPos(step - 0.5, "x", true));
    const top = plot.valToPos(rowCount(timeline) * timeline.experts_per_row, "y", true);
    plot.ctx.imageSmoothingEnabled = false;
    const height = plot.valToPos(0, "y", true) - top;
    timeline.points.forEach(({ first_step, last_step }, point) => {
      const left = edge(first_step);
      plot.ctx.drawImage(image, point, 0, 1, image.height, left, top, edge(last_step + 1) - left, height);
    });
  };
  const columns = ({ points, experts }) => [points.map(() => experts)];
  const lines = [{ paths: () => null, points: { show: false } }];
  const range = (_, __, experts) => [0, experts ?? 1];
  return frame({ title, isHeat: true, unit: format.count, range, lines, columns, legend, overlay }, zoom);
}

/** One pixel for each cell, expert 0 at the bottom. */
export function paint({ cells, shade }, rows) {
  const [cold, even, hot] = ["cold", "even", "hot"].map(channels);
  const pixels = new ImageData(cells.length, rows);
  cells.forEach((column, x) =>
    column.forEach((cell, row) => {
      const strength = Math.max(-1, Math.min(1, shade(cell)));
      const [far, at] = [strength < 0 ? cold : hot, 4 * ((rows - 1 - row) * cells.length + x)];
      for (let c = 0; c < 3; c++) pixels.data[at + c] = even[c] + Math.abs(strength) * (far[c] - even[c]);
      pixels.data[at + 3] = 255;
    }),
  );
  const canvas = element("canvas", { width: cells.length, height: rows });
  canvas.getContext("2d").putImageData(pixels, 0, 0);
  return canvas;
}

function frame({ title, summary = "mean", control, isHeat, unit, range, lines, columns, legend, overlay }, zoom) {
  const [where, key, canvas] = [element("span.muted.push"), element("div.legend"), element("div.canvas")];
  const card = element(
    isHeat ? "section.card.plot.wide" : "section.card.plot",
    element("div.row", element("h2", title), control, where),
    key,
    canvas,
  );
  let timeline = null;
  const describe = (plot) => {
    if (!timeline) return;
    const point = timeline.points[plot.cursor.idx];
    const named = point ?? (!isHeat && timeline.points.at(-1));
    const kind = named && named.first_step < named.last_step ? `${summary} of ` : "";
    where.textContent = named ? kind + stepsOf(named) : "";
    show(key, legend(timeline, point ? plot.cursor.idx : null, plot.posToVal(plot.cursor.top, "y")));
  };
  const options = {
    width: 300,
    height: 170,
    padding: [10, 24, 0, 0],
    legend: { show: false },
    cursor: {
      y: false,
      points: { show: false },
      sync: { key: "steps" },
      drag: { setScale: false },
      bind: { dblclick: () => () => zoom(null) },
    },
    scales: {
      x: {
        time: false,
        range: () => (timeline ? [timeline.from_step - 0.5, timeline.to_step + 0.5] : [0, 1]),
      },
      y: { range },
    },
    axes: [
      axis(format.count, { size: 30, space: 70, incrs: WHOLE_STEPS }),
      axis(unit, { size: 54, ...(isHeat && { incrs: WHOLE_STEPS }) }),
    ],
    series: [{}, ...lines],
    hooks: {
      setCursor: [describe],
      setSelect: [(plot) => zoomToSelection(plot, zoom)],
      draw: [(plot) => timeline && drawOverlays(plot, timeline, overlay, isHeat)],
    },
  };
  const plot = new uPlot(options, [[], ...lines.map(() => [])], canvas);
  const resizer = new ResizeObserver(
    () => canvas.clientWidth && plot.setSize({ width: canvas.clientWidth, height: canvas.clientHeight }),
  );
  resizer.observe(canvas);
  return {
    card,
    draw(next) {
      timeline = next;
      plot.setData([timeline.points.map(middle), ...columns(timeline)]);
      describe(plot);
    },
    redraw() {
      if (timeline) this.draw(timeline);
    },
    close() {
      resizer.disconnect();
      plot.destroy();
    },
  };
}

function axis(unit, more) {
  const grid = { stroke: colour("line"), width: 1 };
  const font = `11px ${getComputedStyle(document.body).fontFamily}`;
  return {
    stroke: colour("muted"),
    font,
    grid,
    ticks: { show: false },
    values: (_, ticks) => ticks.map(unit),
    ...more,
  };
}

function zoomToSelection(plot, zoom) {
  const { left, width } = plot.select;
  plot.setSelect({ width: 0, height: 0 }, false);
  const [from_step, to_step] = [left, left + width].map((x) =>
    Math.max(1, Math.round(plot.posToVal(x, "x"))),
  );
  if (to_step > from_step) zoom({ from_step, to_step });
}

function drawOverlays(plot, timeline, overlay, isHeat) {
  const { left, top, width, height } = plot.bbox;
  plot.ctx.save();
  plot.ctx.beginPath();
  plot.ctx.rect(left, top, width, height);
  plot.ctx.clip();
  overlay(plot, timeline);
  for (const { first_step } of timeline.recoveries) {
    const x = plot.valToPos(first_step - 0.5, "x", true);
    dashedLine(plot.ctx, colour("warn"), [x, top], [x, top + height]);
  }
  // On a heat map the red band would read as demand.
  if (timeline.spike && !isHeat) drawSpike(plot, timeline.spike, timeline.to_step);
  if (timeline.parent) drawForkPoint(plot, timeline.parent);
  plot.ctx.restore();
}

function drawSpike(plot, { first_step, last_step }, newestStep) {
  const [left, right] = [first_step - 0.5, (last_step ?? newestStep) + 0.5].map((step) =>
    plot.valToPos(step, "x", true),
  );
  plot.ctx.fillStyle = `${colour("bad")}26`;
  plot.ctx.fillRect(left, plot.bbox.top, Math.max(right - left, 3 * devicePixelRatio), plot.bbox.height);
}

/** The steps to the left of the line are the parent's. */
function drawForkPoint(plot, { id, step }) {
  const [x, { top, height }] = [plot.valToPos(step + 0.5, "x", true), plot.bbox];
  dashedLine(plot.ctx, colour("muted"), [x, top], [x, top + height]);
  Object.assign(plot.ctx, { fillStyle: colour("muted"), textAlign: "right", textBaseline: "top" });
  plot.ctx.fillText(id, x - 4 * devicePixelRatio, top + 2 * devicePixelRatio);
}

function drawLimit(plot, { value, label }) {
  const [y, { left, width }] = [plot.valToPos(value, "y", true), plot.bbox];
  dashedLine(plot.ctx, colour("bad"), [left, y], [left + width, y]);
  Object.assign(plot.ctx, { fillStyle: colour("bad"), textAlign: "left", textBaseline: "bottom" });
  plot.ctx.fillText(label, left + 4 * devicePixelRatio, y - 2 * devicePixelRatio);
}

function dashedLine(context, strokeStyle, from, to) {
  Object.assign(context, { strokeStyle, lineWidth: devicePixelRatio });
  context.setLineDash([4 * devicePixelRatio, 4 * devicePixelRatio]);
  context.beginPath();
  context.moveTo(...from);
  context.lineTo(...to);
  context.stroke();
}
