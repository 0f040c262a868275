// The map's controls: hover or search for a relay, scroll to zoom, drag to move, double-click to see all.

import { find, percent, rounded, setOptions, setText, surfaceOf, whole } from "./display.js";
import { drawMap } from "./map_drawing.js";
import { layOut, sectorLabels } from "./map_layout.js";

const MAX_SECTORS = 120;
const MAX_ZOOM = 200;
const MAX_LINKS_IN_TIP = 8;
const RIM_MARGIN_PX = 26;
const REACH_PX = 14;
const WHOLE_DISC = { x: 0, y: 0, zoom: 1 };

function describe({ nodes, links }, index) {
  const { name, state, sensors, silent } = nodes[index];
  const lines = links
    .filter(({ from, to }) => from === index || to === index)
    .sort((one, other) => other.load - one.load)
    .slice(0, MAX_LINKS_IN_TIP)
    .map((link) => {
      const use = link.state === "down" ? "down" : `${percent(link.load)} of ${rounded(link.mbps)} Mbps`;
      const notes = (link.state === "slow" ? ", slow" : "") + (link.limiting ? ", sets the bound" : "");
      return `${link.from === index ? link.b : link.a}: ${use}${notes}`;
    });
  return [name, `${state}, ${whole(sensors)} sensors, ${whole(silent)} silent`, ...lines].join("\n");
}

export class CampusMap {
  #canvas = find("#map canvas");
  #camera = WHOLE_DISC;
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
    on(this.#canvas, "pointermove", (event) => this.#move(event));
    on(this.#canvas, "pointerleave", () => (this.#hovered = null));
    on(this.#canvas, "wheel", (event) => this.#zoom(event));
    on(this.#canvas, "dblclick", () => (this.#camera = WHOLE_DISC));
    on(find("#layer"), "change", () => {});
    on(find("#find"), "input", () => (this.#camera = WHOLE_DISC));
    new ResizeObserver(() => this.#map && this.#draw()).observe(this.#canvas);
  }

  show({ campus, map }) {
    if (!map) return;
    const indexOf = new Map(map.nodes.map(({ name }, index) => [name, index]));
    const links = map.links.map((link) => ({ ...link, from: indexOf.get(link.a), to: indexOf.get(link.b) }));
    this.#map = { ...map, links };
    if (this.#version !== campus.version) {
      this.#version = campus.version;
      this.#positions = layOut(map.nodes, links);
      this.#sectors = sectorLabels(map.nodes, this.#positions, MAX_SECTORS);
    }
    const trees = map.trees.map(({ share }, index) => [`${index}`, `Tree ${index + 1}: ${percent(share)} of rounds`]);
    setOptions(find("#layer"), [["load", "Load of all trees"], ...trees]);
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

  #move(event) {
    const scale = this.#pixelsPerUnit();
    if (event.buttons) {
      const { x, y, zoom } = this.#camera;
      this.#camera = { x: x - event.movementX / scale, y: y - event.movementY / scale, zoom };
      return;
    }
    const pointer = this.#pointOf(event);
    let nearest = REACH_PX / scale;
    this.#hovered = null;
    this.#positions.forEach((position, index) => {
      const distance = position ? Math.hypot(position.x - pointer.x, position.y - pointer.y) : Infinity;
      if (distance < nearest) [nearest, this.#hovered] = [distance, index];
    });
  }

  #zoom(event) {
    event.preventDefault();
    const pointer = this.#pointOf(event);
    const zoom = Math.max(1, Math.min(MAX_ZOOM, this.#camera.zoom * Math.exp(-event.deltaY / 400)));
    const kept = (axis) => pointer[axis] + ((this.#camera[axis] - pointer[axis]) * this.#camera.zoom) / zoom;
    this.#camera = zoom === 1 ? WHOLE_DISC : { x: kept("x"), y: kept("y"), zoom };
  }

  #found() {
    const wanted = find("#find").value.trim().toLowerCase();
    const names = this.#map.nodes.map(({ name }) => name.toLowerCase());
    const index = names.includes(wanted) ? names.indexOf(wanted) : names.findIndex((name) => name.includes(wanted));
    return wanted && index >= 0 ? index : null;
  }

  #draw() {
    const surface = surfaceOf(this.#canvas);
    const scale = this.#pixelsPerUnit();
    const camera = this.#camera;
    const toScreen = ({ x, y }) => [surface.width / 2 + (x - camera.x) * scale, surface.height / 2 + (y - camera.y) * scale];
    const focus = this.#hovered ?? this.#found();
    const tree = this.#map.trees[find("#layer").value] ?? null;
    drawMap({ ...surface, positions: this.#positions, toScreen }, this.#map,
      { sectors: this.#sectors, tree, focus, zoom: camera.zoom });
    find("#tip").hidden = focus === null;
    if (focus !== null) setText(find("#tip"), describe(this.#map, focus));
  }
}
