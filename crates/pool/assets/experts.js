// Each expert's share of each source, in the newest evaluation of the steps that are shown.

import { byId, get } from "./api.js";
import { element, show } from "./dom.js";
import * as format from "./format.js";
import { paint } from "./plots.js";

/** The colours run from an even share over this to an even share times this. */
const REACH = 4;
const ROW_PIXELS = 22;

export function sharesPicture() {
  const [where, pointed, rows] = [element("span.muted.push"), element("span"), element("div.shares")];
  const ramp = element("span", format.times(1 / REACH), element("i.ramp"), `${format.times(REACH)} an even share`);
  const card = element(
    "section.card.stack.whole",
    { hidden: true },
    element("div.row", element("h2", "Each expert's share of each source"), where),
    element("div.legend", ramp, pointed),
    rows,
  );
  let [fetched, record] = [null, null];

  async function update(job, points, layer) {
    const point = points.findLast((point) => Object.keys(point.heldout_by_source).length > 0);
    const wanted = point && JSON.stringify(point.heldout_by_source);
    if (wanted !== fetched) [record, fetched] = [point && (await lastEvaluation(job, point)), wanted];
    const sources = Object.entries(record?.layers[layer].demand_by_source ?? {});
    card.hidden = sources.length === 0;
    if (card.hidden) return;

    const shares = sources.map(([, demand]) => {
      const total = demand.reduce((sum, count) => sum + count, 0);
      return demand.map((count) => count / total);
    });
    const experts = shares[0].length;
    const cells = shares[0].map((_, expert) => shares.map((row) => row[expert] * experts).reverse());
    const canvas = paint({ cells, shade: (cell) => Math.log(cell) / Math.log(REACH) }, sources.length);
    canvas.style.height = `${sources.length * ROW_PIXELS}px`;
    canvas.onpointermove = ({ offsetX, offsetY }) => {
      const [row, expert] = [offsetY / ROW_PIXELS, (experts * offsetX) / canvas.clientWidth].map(Math.floor);
      const share = shares[row]?.[expert];
      if (share == null) return;
      show(pointed, `expert ${expert} gets `, element("b", format.percent(share)), ` of ${sources[row][0]}`);
    };
    const names = sources.map(([name]) => element("div", name));
    const axis = element("div.row.muted", "expert 0", element("span.push", `expert ${experts - 1}`));
    const place = `held-out tokens in layer ${layer}, at step ${format.count(record.step)}`;
    if (place !== where.textContent) show(pointed);
    rows.replaceChildren(element("div", names), canvas, element("div"), axis);
    where.textContent = place;
  }
  return { card, update };
}

/** The record of the last step of a point that has evaluated. */
async function lastEvaluation(job, { first_step, last_step }) {
  let found = null;
  for (let after = first_step - 1; after < last_step; ) {
    const query = { names: "heldout_loss", after, limit: last_step - after };
    const page = await get(["jobs", byId(job.id), "fields"], query);
    found = page.steps.findLast((row) => row.heldout_loss != null) ?? found;
    after = Math.max(page.last_step, after + 1);
  }
  return found && (await get(["jobs", byId(job.id), "steps"], { after: found.step - 1, limit: 1 })).steps[0];
}
