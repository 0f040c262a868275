// The map's controls, for a mouse, a finger and the keyboard. A plain scroll or swipe is left to the page.

import { find, percent, rounded, setOptions, setText, surfaceOf, whole } from "./display.js";
import { detourText, failoverText } from "./health.js";
import { drawMap } from "./map_drawing.js";
import { layOut, sectorLabels } from "./map_layout.js";
import { view } from "./view.js";

const MAX_SECTORS = 120;
const MAX_ZOOM = 200;
const MAX_LINKS_IN_TIP = 8;
const RIM_MARGIN_PX = 26;
const REACH_PX = 14;
const KEY_STEP_PX = 40;
const CAMERA_REST_MS = 200;
const WHOLE_DISC = { x: 0, y: 0, zoom: 1 };

// The leader cannot tell a dead relay from one that it cannot reach. But one whose neighbours have all failed too may
// well be running, and is only known to be cut off.
function withReach(nodes, links) {
  const isAtEdge = new Set(links.flatMap(({ from, to }) => [[from, to], [to, from]])
    .filter(([, other]) => nodes[other].state === "up").map(([one]) => one));
  return nodes.map((node, index) => (node.state === "failed" && !isAtEdge.has(index) ? { ...node, state: "cut off" } : node));
}

function behindText(nodes, links, index) {
  const cutLinks = links.filter(({ from, to }) => [from, to].some((end) => nodes[end].state === "cut off"));
  const found = new Set([index]);
  for (const node of found) {
    for (const { from, to } of cutLinks) {
      const other = from === node ? to : to === node ? from : node;
      if (nodes[other].state === "cut off") found.add(other);
    }
  }
  found.delete(index);
  const sensors = [...found].reduce((sum, node) => sum + nodes[node].sensors, 0);
  return found.size === 0 ? [] : [`cut off behind it: ${whole(found.size)} relays with ${whole(sensors)} sensors`];
}

function describe({ nodes, links, failovers, detours }, index, remark) {
  const { name, state, sensors, silent } = nodes[index];
  const own = links.filter(({ from, to }) => from === index || to === index);
  const lines = own
    .sort((one, other) => other.load - one.load)
    .slice(0, MAX_LINKS_IN_TIP)
    .map((link) => {
      const use = link.state === "down" ? "down" : `${percent(link.load)} of ${rounded(link.mbps)} Mbps`;
      const notes = (link.state === "slow" ? ", slow" : "") + (link.limiting ? ", sets the bound" : "");
      return `link to ${link.from === index ? link.b : link.a}: ${use}${notes}`;
    });
  if (own.length > lines.length) lines.push(`and ${whole(own.length - lines.length)} more`);
  const moves = failovers.filter(({ from, to }) => from === name || to === name).map(failoverText);
  moves.push(...detours.filter(({ around }) => around === name).map(detourText));
  if (state === "failed") moves.unshift(...behindText(nodes, links, index));
  return [name + remark, `${state}, ${whole(sensors)} sensors of its own, ${whole(silent)} silent`, ...moves, ...lines].join("\n");
}

const searched = () => (view.get("relay") ?? "").trim();

function cameraOf(text) {
  const [x, y, zoom] = (text ?? "").split(",").map(Number);
  return Math.hypot(x, y) <= 2 && zoom > 1 && zoom <= MAX_ZOOM ? { x, y, zoom } : WHOLE_DISC;
}

export class CampusMap {
  #canvas = find("#map canvas");
  #camera = cameraOf(view.get("map"));
  #cameraTimer;
  #dragged = false;
  #hovered = null;
  #version = null;
  #map;
  #positions;
  #sectors;

  constructor() {
    const on = (target, type, handle) =>
      target.addEventListener(type, (event) => {
        if (!this.#map) return;
        handle(event);
        this.#draw();
      });
    on(this.#canvas, "pointerdown", () => (this.#dragged = false));
    on(this.#canvas, "pointermove", (event) => this.#move(event));
    on(this.#canvas, "pointerleave", () => (this.#hovered = null));
    on(this.#canvas, "click", (event) => this.#dragged || view.set({ relay: this.#map.nodes[this.#nodeAt(event)]?.name }));
    on(this.#canvas, "wheel", (event) => this.#scroll(event));
    on(this.#canvas, "keydown", (event) => this.#press(event));
    on(find("#zoom-in"), "click", () => this.#zoom(2));
    on(find("#zoom-out"), "click", () => this.#zoom(1 / 2));
    on(find("#zoom-reset"), "click", () => this.#aim(WHOLE_DISC));
    on(find("#layer"), "change", ({ target }) => view.set({ tree: target.value || null }));
    view.bind(find("#find"), "relay");
    view.watch(["map"], () => (this.#camera = cameraOf(view.get("map"))));
    view.watch(["relay"], () => this.#map && this.#bringFoundIntoView());
    view.watch(["relay", "tree", "map"], () => this.#map && this.#draw());
    new ResizeObserver(() => this.#map && this.#draw()).observe(this.#canvas);
  }

  show({ campus, relays, map }) {
    if (!map) return;
    const indexOf = new Map(map.nodes.map(({ name }, index) => [name, index]));
    const links = map.links.map((link) => ({ ...link, from: indexOf.get(link.a), to: indexOf.get(link.b) }));
    this.#map = { ...map, nodes: withReach(map.nodes, links), links, failovers: relays.failovers, detours: relays.detours };
    if (this.#version !== campus.version) {
      this.#version = campus.version;
      this.#positions = layOut(map.nodes, links);
      this.#sectors = sectorLabels(map.nodes, this.#positions, MAX_SECTORS);
    }
    this.#draw();
  }

  #pixelsPerUnit() {
    return this.#camera.zoom * (Math.min(this.#canvas.clientWidth, this.#canvas.clientHeight) / 2 - RIM_MARGIN_PX);
  }

  #pointOf({ offsetX, offsetY }) {
    return {
      x: this.#camera.x + (offsetX - this.#canvas.clientWidth / 2) / this.#pixelsPerUnit(),
      y: this.#camera.y + (offsetY - this.#canvas.clientHeight / 2) / this.#pixelsPerUnit(),
    };
  }

  #aim(camera) {
    const inDisc = (place) => Math.max(-1, Math.min(1, place));
    this.#camera = camera.zoom === 1 ? WHOLE_DISC : { x: inDisc(camera.x), y: inDisc(camera.y), zoom: camera.zoom };
    const text = camera.zoom === 1 ? null : Object.values(this.#camera).map((part) => part.toFixed(4)).join();
    // Browsers refuse an address that changes with every move.
    clearTimeout(this.#cameraTimer);
    this.#cameraTimer = setTimeout(() => view.set({ map: text }), CAMERA_REST_MS);
  }

  #pan(rightPx, downPx) {
    const { x, y, zoom } = this.#camera;
    this.#aim({ x: x + rightPx / this.#pixelsPerUnit(), y: y + downPx / this.#pixelsPerUnit(), zoom });
  }

  // The point `fixed` stays where it is on the screen.
  #zoom(factor, fixed = this.#positions[this.#found()] ?? this.#camera) {
    const zoom = Math.max(1, Math.min(MAX_ZOOM, this.#camera.zoom * factor));
    const kept = (axis) => fixed[axis] + ((this.#camera[axis] - fixed[axis]) * this.#camera.zoom) / zoom;
    this.#aim({ x: kept("x"), y: kept("y"), zoom });
  }

  #nodeAt(event) {
    const pointer = this.#pointOf(event);
    let [nearest, found] = [REACH_PX / this.#pixelsPerUnit(), null];
    this.#positions.forEach((position, index) => {
      const distance = position ? Math.hypot(position.x - pointer.x, position.y - pointer.y) : Infinity;
      if (distance < nearest) [nearest, found] = [distance, index];
    });
    return found;
  }

  #move(event) {
    if (!event.buttons) return (this.#hovered = this.#nodeAt(event));
    this.#dragged ||= Math.hypot(event.movementX, event.movementY) > 2;
    this.#pan(-event.movementX, -event.movementY);
  }

  #scroll(event) {
    if (!event.ctrlKey && !event.metaKey) return;
    event.preventDefault();
    this.#zoom(Math.exp(-event.deltaY / 400), this.#pointOf(event));
  }

  #press(event) {
    const factor = { "+": 2, "=": 2, "-": 1 / 2, 0: 0 }[event.key];
    const step = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, -1], ArrowDown: [0, 1] }[event.key];
    if (factor !== undefined && !event.ctrlKey && !event.metaKey) this.#zoom(factor);
    if (!step || this.#camera.zoom === 1) return;
    event.preventDefault();
    this.#pan(...step.map((sign) => sign * KEY_STEP_PX));
  }

  // Of the nodes that the map has. A whole name finds its node alone.
  #matches() {
    const wanted = searched().toLowerCase();
    const nameOf = (index) => this.#map.nodes[index].name.toLowerCase();
    const all = [...this.#map.nodes.keys()].filter((index) => wanted && this.#positions[index] && nameOf(index).includes(wanted));
    const named = all.filter((index) => nameOf(index) === wanted);
    return named.length ? named : all;
  }

  #found() {
    return this.#matches()[0] ?? null;
  }

  #bringFoundIntoView() {
    const { x, y } = this.#positions[this.#found()] ?? this.#camera;
    const isOutside = (distance, sizePx) => Math.abs(distance) * this.#pixelsPerUnit() > sizePx / 2 - REACH_PX;
    if (isOutside(x - this.#camera.x, this.#canvas.clientWidth) || isOutside(y - this.#camera.y, this.#canvas.clientHeight)) {
      this.#aim({ x, y, zoom: this.#camera.zoom });
    }
  }

  #draw() {
    const surface = surfaceOf(this.#canvas);
    const scale = this.#pixelsPerUnit();
    const camera = this.#camera;
    const toScreen = ({ x, y }) => [surface.width / 2 + (x - camera.x) * scale, surface.height / 2 + (y - camera.y) * scale];
    const focus = this.#hovered ?? this.#found();
    const tree = this.#map.trees[view.get("tree") - 1] ?? null;
    const trees = this.#map.trees.map(({ share }, index) => [`${index + 1}`, `Tree ${index + 1}: ${percent(share)} of rounds`]);
    setOptions(find("#layer"), [["", "Measured load"], ...trees], view.get("tree"));
    this.#canvas.classList.toggle("zoomed", camera.zoom > 1);
    drawMap({ ...surface, positions: this.#positions, toScreen }, this.#map,
      { sectors: this.#sectors, tree, focus, zoom: camera.zoom });
    find("#tip").hidden = focus === null && !searched();
    if (focus === null) return setText(find("#tip"), `No relay's name has “${searched()}”.`);
    const count = this.#hovered === null ? this.#matches().length : 1;
    setText(find("#tip"), describe(this.#map, focus, count > 1 ? ` (the first of ${whole(count)} found)` : ""));
    const [x] = toScreen(this.#positions[focus] ?? camera);
    find("#tip").classList.toggle("right", x < surface.width / 2);
  }
}
