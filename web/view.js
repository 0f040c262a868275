// What the reader has chosen to see. It lives in the address, so a link or a reload shows the same.

const listeners = [];
let parameters = new URLSearchParams(location.hash.slice(1));

function adopt(next) {
  const differs = (name) => JSON.stringify(next.getAll(name)) !== JSON.stringify(parameters.getAll(name));
  const due = listeners.filter(({ names }) => names.some(differs));
  parameters = next;
  for (const { listen } of due) listen();
}

addEventListener("popstate", () => adopt(new URLSearchParams(location.hash.slice(1))));

export const view = {
  get: (name) => parameters.get(name),
  all: (name) => parameters.getAll(name),

  // A value is a text, a list of them, or null for none. The browser's Back undoes a change that `isStep`.
  set(changes, { isStep = false } = {}) {
    const next = new URLSearchParams(parameters);
    for (const [name, value] of Object.entries(changes)) {
      next.delete(name);
      for (const one of [value ?? []].flat()) next.append(name, one);
    }
    history[isStep ? "pushState" : "replaceState"](null, "", `#${next}`);
    adopt(next);
  },

  watch: (names, listen) => listeners.push({ names, listen }),

  // Keeps an input and a name in step.
  bind(input, name) {
    const follow = () => (input.value = view.get(name) ?? "");
    input.addEventListener("input", () => view.set({ [name]: input.value || null }));
    view.watch([name], follow);
    follow();
  },
};
