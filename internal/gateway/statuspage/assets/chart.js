// A line chart of the last few minutes.

const windowMilliseconds = 300_000;
const labelHeight = 14;

function createElement(name, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, value);
  element.textContent = text;
  return element;
}

// createChart returns a function that adds a value, or a gap for NaN, to the elements `id` and `id-chart`.
export function createChart(id, formatValue, { startsAtZero }) {
  const svg = document.getElementById(`${id}-chart`);
  let samples = [];
  return (value) => {
    const now = performance.now();
    samples = [...samples.filter((sample) => now - sample.time < windowMilliseconds), { time: now, value }];
    document.getElementById(id).textContent = Number.isNaN(value) ? "unknown" : formatValue(value);
    const values = samples.map((sample) => sample.value).filter(Number.isFinite);
    if (values.length === 0) return svg.replaceChildren();
    const [low, high] = [startsAtZero ? 0 : Math.min(...values), Math.max(...values)];
    const { width, height } = svg.getBoundingClientRect();
    const span = Math.max(now - samples[0].time, 1000);
    const commands = samples.map((sample, index) => {
      if (Number.isNaN(sample.value)) return "";
      const x = width * (1 - (now - sample.time) / span);
      const y = height - labelHeight - ((height - 2 * labelHeight - 2) * (sample.value - low)) / (high - low || 1);
      return `${Number.isFinite(samples[index - 1]?.value) ? "L" : "M"}${x.toFixed(1)} ${y.toFixed(1)}`;
    });
    svg.replaceChildren(
      createElement("path", { d: commands.join("") }),
      createElement("text", { x: 0, y: 11 }, formatValue(high)),
      createElement("text", { x: 0, y: height - 1 }, formatValue(low)),
      createElement("text", { x: width, y: height - 1, "text-anchor": "end" }, `last ${Math.round(span / 1000)} s`),
    );
  };
}
