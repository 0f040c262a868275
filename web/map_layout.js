// Places the nodes on a disc of radius 1, with the collector in the middle. The layout follows the stated links
// and not the plan, so that nothing moves when a relay fails.

import { naturalOrder } from "./display.js";

// The tree of quickest paths from the collector, which keeps a building's relays together.
function spanningTree(nodes, links) {
  const places = nodes.map(() => ({ neighbours: [], children: [], cost: Infinity, parent: null, depth: 0 }));
  for (const { from, to, stated_mbps: mbps } of links) {
    const cost = from === 0 || to === 0 ? 0 : 1 / mbps;
    places[from].neighbours.push([to, cost]);
    places[to].neighbours.push([from, cost]);
  }
  places[0].cost = 0;
  const improved = new Set([0]);
  for (const node of improved) {
    improved.delete(node);
    for (const [next, cost] of places[node].neighbours) {
      if (places[node].cost + cost >= places[next].cost) continue;
      Object.assign(places[next], { cost: places[node].cost + cost, parent: node });
      improved.add(next);
    }
  }
  nodes.forEach(({ state }, node) => {
    if (node > 0 && state !== "retired") places[places[node].parent ?? 0].children.push(node);
  });
  for (const { children } of places) children.sort((one, other) => naturalOrder(nodes[one].name, nodes[other].name));
  return places;
}

// Returns {x, y, angle, radius} for each node, or null for one that is retired.
export function layOut(nodes, links) {
  const places = spanningTree(nodes, links);
  const order = [0];
  for (const node of order) {
    for (const child of places[node].children) {
      places[child].depth = places[node].depth + 1;
      order.push(child);
    }
  }
  // A relay with one child takes some of the angle too, so that a long chain curls and does not pile up.
  for (const place of order.map((node) => places[node]).reverse()) {
    const below = place.children.map((child) => places[child]);
    place.width = below.reduce((sum, { width }) => sum + width, [1, 0.3][below.length] ?? 0.6);
    place.height = below.reduce((most, { height }) => Math.max(most, height + 1), 0);
  }
  const positions = nodes.map(() => null);
  Object.assign(places[0], { start: 0 });
  for (const node of order) {
    const { start, width, depth, height, parent, children } = places[node];
    let next = start;
    for (const child of children) {
      places[child].start = next;
      next += places[child].width;
    }
    const angle = (2 * Math.PI * (start + width / 2)) / places[0].width - Math.PI / 2;
    // Branches with sensors end at the rim, where there is most room. A spare relay stays near its siblings.
    const isSpare = depth > 0 && height === 0 && nodes[node].sensors === 0;
    const levelsBelow = isSpare ? places[parent].height - 1 : height;
    const radius = depth ? (depth / (depth + levelsBelow)) ** 0.75 : 0;
    positions[node] = { x: radius * Math.cos(angle), y: radius * Math.sin(angle), angle, radius };
  }
  return positions;
}

// Names for the rim: the values of the tag that best divides it into at most `most` sectors, such as buildings.
export function sectorLabels(nodes, positions, most) {
  const tagged = nodes
    .map((node, index) => ({ ...node, ...positions[index] }))
    .filter(({ tags, radius }) => tags && radius === 1)
    .sort((one, other) => one.angle - other.angle);
  let best = [];
  for (const tag of new Set(tagged.flatMap(({ tags }) => Object.keys(tags)))) {
    const sectors = [];
    for (const { tags, angle } of tagged.filter(({ tags }) => tag in tags)) {
      if (sectors.at(-1)?.text !== tags[tag]) sectors.push({ text: tags[tag], first: angle });
      sectors.at(-1).last = angle;
    }
    const isScattered = sectors.length > 1.5 * new Set(sectors.map(({ text }) => text)).size;
    if (!isScattered && sectors.length <= most && sectors.length > best.length) best = sectors;
  }
  return best;
}
