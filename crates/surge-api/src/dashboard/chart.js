// A line chart of the last two minutes.

import { createSvgElement, findElement, formatCount } from "./elements.js";

export const CHART_DURATION_MS = 120_000;
// A longer time between two points is a gap in the data.
const MAX_STEP_MS = 2500;

/** Each element of `series` lists `{timeMs, value}` in order of time. */
export function drawChart(selector, series, minimumScale) {
  const [svg, nowMs] = [findElement(selector), Date.now()];
  const [left, right, top, bottom] = [50, svg.clientWidth - 2, 8, svg.clientHeight - 22];
  const peak = Math.max(minimumScale, ...series.flat().map((point) => point.value));
  const step = 2 * 10 ** Math.floor(Math.log10(peak / 2));
  const scale = Math.ceil(peak / step) * step;
  const computeX = (ageMs) => right - (ageMs / CHART_DURATION_MS) * (right - left);
  const computeY = (value) => bottom - (value / scale) * (bottom - top);
  const grid = [0, scale / 2, scale].flatMap((value) => [
    createSvgElement("line", { x1: left, x2: right, y1: computeY(value), y2: computeY(value) }),
    createSvgElement("text", { x: left - 6, y: computeY(value) + 4 }, formatCount(value)),
  ]);
  const timeLabels = [0, CHART_DURATION_MS / 2, CHART_DURATION_MS].map((ageMs) =>
    createSvgElement("text", { x: computeX(ageMs), y: bottom + 18 }, ageMs ? `−${ageMs / 1000} s` : "now"));
  const lines = series.map((points, seriesIndex) => {
    const commands = points.map(({ timeMs, value }, index) => {
      const isConnected = index > 0 && timeMs - points[index - 1].timeMs <= MAX_STEP_MS;
      return `${isConnected ? "L" : "M"}${computeX(nowMs - timeMs)},${computeY(value)}h0`;
    });
    return createSvgElement("path", { class: `series-${seriesIndex}`, d: commands.join("") });
  });
  svg.replaceChildren(...grid, ...timeLabels, ...lines);
}
