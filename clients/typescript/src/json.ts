import { randomUUID } from "node:crypto";
import { isDate } from "node:util/types";

/** Stands in for -0, which `JSON.stringify` would write as 0. */
const NEGATIVE_ZERO = randomUUID();

const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** Like `JSON.stringify`, but throws a `TypeError` where that would drop or alter something. */
export function toJson(value: unknown): string {
  let hasNegativeZero = false;
  const text = JSON.stringify(value, function (this: Record<string, unknown>, key: string, form: unknown) {
    const fault = faultOf(this[key], form);
    if (fault) throw new TypeError(`JSON cannot hold ${fault}${key === "" ? "" : `, found at '${key}'`}`);
    if (!Object.is(form, -0)) return form;
    hasNegativeZero = true;
    return NEGATIVE_ZERO;
  });
  return hasNegativeZero ? text.replaceAll(`"${NEGATIVE_ZERO}"`, "-0") : text;
}

/** Like `JSON.parse`, but throws a `RangeError` where that would round an integer. */
export function fromJson(text: string): unknown {
  const value = JSON.parse(text);
  requireExact(text);
  return value;
}

export function requireExact(text: string): void {
  for (const [token] of /\d{16}/.test(text) ? text.matchAll(STRING_OR_NUMBER) : []) {
    if (/^-?\d{16,}$/.test(token) && !isKept(token)) {
      const shown = token.length > 40 ? `${token.slice(0, 40)}…` : token;
      throw new RangeError(
        `JavaScript would round the integer ${shown}: read the payload's text() in place of its value`,
      );
    }
  }
}

/** Whether the nearest number is that integer, or is written as it. */
function isKept(integer: string): boolean {
  const nearest = Number(integer);
  return Number.isFinite(nearest) && (String(nearest) === integer || BigInt(nearest) === BigInt(integer));
}

/** `form` is what the value's `toJSON` gave, or else the value itself. */
function faultOf(value: unknown, form: unknown): string | undefined {
  if (typeof value === "object") {
    if (form === null && isDate(value)) return "an invalid Date";
    if (ArrayBuffer.isView(value)) return `a ${value.constructor.name}`;
  }
  switch (typeof form) {
    case "string":
    case "boolean":
      return undefined;
    case "number":
      return Number.isFinite(form) ? undefined : String(form);
    case "object":
      return form === null ? undefined : faultOfObject(form);
    case "undefined":
      return "undefined";
    default:
      return `a ${typeof form}`;
  }
}

function faultOfObject(form: object): string | undefined {
  if (Array.isArray(form)) return Object.values(form).length > form.length ? "an array's named properties" : undefined;
  const kind = Object.prototype.toString.call(form);
  if (kind !== "[object Object]") return `a value of type ${kind.slice("[object ".length, -1)}`;
  for (const symbol of Object.getOwnPropertySymbols(form)) {
    if (Object.prototype.propertyIsEnumerable.call(form, symbol)) return `the key ${String(symbol)}`;
  }
  return hidesState(form) ? `the private or inherited fields of a ${form.constructor.name}` : undefined;
}

/** Private fields cannot be seen, but an instance with getters or with no fields of its own is likely to have them. */
function hidesState(form: object): boolean {
  const parentOf = Object.getPrototypeOf;
  for (let from = parentOf(form); from && parentOf(from); from = parentOf(from)) {
    const inherited = Object.values(Object.getOwnPropertyDescriptors(from));
    const hasFields = inherited.some(({ get, value }) => get !== undefined || typeof value !== "function");
    if (hasFields || Object.keys(form).length === 0) return true;
  }
  return false;
}
