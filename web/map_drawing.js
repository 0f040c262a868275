// Draws the map. Ordinary things go first and faintly, and trouble last.

const TURN = 2 * Math.PI;
const MAX_NAMED_IN_VIEW = 70;
const LABEL_PX = 12;

// A link curves along the disc, so that one between far branches does not cut through the middle.
function traceLink({ pen, toScreen }, from, to) {
  const sweep = ((to.angle - from.angle + 3 * Math.PI) % TURN) - Math.PI;
  const sag = from.radius === to.radius ? Math.min(0.25, 0.02 + Math.abs(sweep) / 4) : 0;
  pen.moveTo(...toScreen(from));
  for (let along = 1 / 16; along < 1 && from.radius > 0 && to.radius > 0; along += 1 / 16) {
    const angle = from.angle + sweep * along * along * (3 - 2 * along);
    const radius = (from.radius + (to.radius - from.radius) * along) * (1 - sag * Math.sin(Math.PI * along));
    pen.lineTo(...toScreen({ x: radius * Math.cos(angle), y: radius * Math.sin(angle) }));
  }
  pen.lineTo(...toScreen(to));
}

function strokeLinks(view, pairs, color, width, { alpha = 1, dashed = false } = {}) {
  const { pen, positions } = view;
  pen.save();
  Object.assign(pen, { strokeStyle: color, lineWidth: width, globalAlpha: alpha });
  pen.setLineDash(dashed ? [4, 3] : []);
  pen.beginPath();
  for (const { from, to } of pairs) {
    if (positions[from] && positions[to]) traceLink(view, positions[from], positions[to]);
  }
  pen.stroke();
  pen.restore();
}

const hopsOf = ({ parent }) => parent.flatMap((to, from) => (to === null || to === from ? [] : [{ from, to }]));

function pathOf({ parent }, node) {
  const hops = [];
  for (let from = node; from !== 0 && parent[from] !== null && hops.length < parent.length; from = parent[from]) {
    hops.push({ from, to: parent[from] });
  }
  return hops;
}

function drawLinks(view, { links, trees }, tree, focus) {
  const { colors } = view;
  const inState = (wanted) => links.filter(({ state }) => state === wanted);
  strokeLinks(view, links.filter(({ load }) => load === 0), colors.idle, 0.6, { alpha: 0.45 });
  strokeLinks(view, links.filter(({ load }) => load > 0), colors.idle, 1);
  strokeLinks(view, links.filter(({ limiting }) => limiting), colors.limiting, tree ? 5 : 7, { alpha: 0.75 });
  if (tree) strokeLinks(view, hopsOf(tree), colors.good, 1.4);
  for (let tenths = 1; tenths <= 10 && !tree; ++tenths) {
    const loaded = links.filter(({ load }) => Math.min(10, Math.ceil(10 * load)) === tenths);
    strokeLinks(view, loaded, colors.busy, 0.8 + tenths / 5, { alpha: 0.2 + 0.08 * tenths });
  }
  strokeLinks(view, inState("slow"), colors.warn, 2, { dashed: true });
  strokeLinks(view, inState("down"), colors.bad, 1.2, { dashed: true });
  if (focus !== null) strokeLinks(view, (tree ? [tree] : trees).flatMap((one) => pathOf(one, focus)), colors.text, 2);
}

function drawNode({ pen, colors }, { x, y, state, silent, sensors }, size) {
  pen.beginPath();
  if (state === "failed") {
    for (const side of [-5, 5]) {
      pen.moveTo(x - 5, y + side);
      pen.lineTo(x + 5, y - side);
    }
    Object.assign(pen, { strokeStyle: colors.bad, lineWidth: 3 }).stroke();
  } else if (state === "cut off") {
    pen.arc(x, y, size + 1, 0, TURN);
    pen.setLineDash([2, 2]);
    Object.assign(pen, { strokeStyle: colors.bad, lineWidth: 1.3 }).stroke();
    pen.setLineDash([]);
  } else if (silent > 0) {
    // A silent floor must stand out among the odd dead sensors that every campus has.
    const fillStyle = 2 * silent > sensors ? colors.warn : colors.card;
    pen.arc(x, y, size + (3 * silent) / sensors, 0, TURN);
    Object.assign(pen, { fillStyle, strokeStyle: colors.warn, lineWidth: 1.3 }).fill();
    pen.stroke();
  } else {
    pen.arc(x, y, sensors > 0 ? size : size + 1, 0, TURN);
    Object.assign(pen, { fillStyle: sensors > 0 ? colors.good : colors.faint }).fill();
  }
}

function drawRing({ pen, colors }, { x, y }) {
  pen.beginPath();
  pen.arc(x, y, 9, 0, TURN);
  Object.assign(pen, { strokeStyle: colors.text, lineWidth: 2 }).stroke();
}

// Earlier labels win: one that would overlap another is left out.
function drawLabels({ pen, colors, width, height }, labels) {
  const taken = [];
  Object.assign(pen, { strokeStyle: colors.card, lineWidth: 3, textAlign: "left" });
  for (const { text, x, y: wantedY, color, align = 0.5 } of labels) {
    const size = Math.min(width, pen.measureText(text).width);
    const y = Math.max(LABEL_PX / 2, Math.min(height - LABEL_PX / 2, wantedY));
    const left = Math.max(0, Math.min(width - size, x - align * size));
    if (taken.some((box) => Math.abs(box.y - y) < LABEL_PX && left < box.right + 3 && box.left < left + size + 3)) continue;
    taken.push({ left, right: left + size, y });
    pen.strokeText(text, left, y, width);
    Object.assign(pen, { fillStyle: color }).fillText(text, left, y, width);
  }
}

function rimLabels({ toScreen, colors }, sectors) {
  return sectors.map(({ text, first, last }) => {
    const [cos, sin] = [Math.cos((first + last) / 2), Math.sin((first + last) / 2)];
    const [x, y] = toScreen({ x: cos, y: sin });
    return { text, x: x + 9 * cos, y: y + 13 * sin, color: colors.faint, align: (1 - cos) / 2 };
  });
}

// `view` is a surface with `positions` and `toScreen`. `tree` and `focus`, a node, may be null.
export function drawMap(view, map, { sectors, tree, focus, zoom }) {
  const { positions, toScreen, width, height, colors } = view;
  const inView = ({ x, y }) => x >= 0 && x <= width && y >= 0 && y <= height;
  drawLinks(view, map, tree, focus);

  const nodes = map.nodes
    .flatMap((node, index) => {
      if (!positions[index]) return [];
      const [x, y] = toScreen(positions[index]);
      return [{ ...node, index, x, y, urgency: node.state === "failed" ? 2 : node.silent / (node.sensors || 1) }];
    })
    .filter(inView)
    .sort((one, other) => one.urgency - other.urgency);
  const size = Math.max(1, Math.min(5, (50 * Math.sqrt(zoom)) / Math.sqrt(map.nodes.length)));
  for (const node of nodes) drawNode(view, node, node.index === 0 ? 7 : size);
  for (const node of nodes) if (node.index === focus) drawRing(view, node);

  const named = (wanted, color) => nodes.filter(wanted).map(({ name, x, y }) => ({ text: name, x, y: y + 15, color }));
  const namesFit = nodes.length <= MAX_NAMED_IN_VIEW;
  drawLabels(view, [
    ...named(({ index }) => index === focus || index === 0, colors.text),
    ...named(({ state }) => state === "failed", colors.bad),
    ...(namesFit ? named(() => true, colors.faint) : rimLabels(view, sectors).filter(inView)),
  ]);
}
