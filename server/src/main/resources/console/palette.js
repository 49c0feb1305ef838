import { byName } from "./dom.js";

// Amber, red and the colour of flow are left out, since they have meanings of their own.
const COLOURS = ["#6366f1", "#db2777", "#65a30d", "#9333ea", "#2563eb", "#a16207", "#0f766e", "#be123c", "#475569"];
const NO_SERVER = "#94a3b8";

/**
 * Gives each server a colour, the same on every page.
 * @param {Status} status
 * @returns {(server: string | null) => string}
 */
export function serverColours(status) {
  const ids = status.servers.map((server) => server.id).sort(byName);
  const colours = new Map(ids.map((id, index) => [id, COLOURS[index % COLOURS.length]]));
  return (server) => colours.get(server ?? "") ?? NO_SERVER;
}
