// Views return descriptions of elements, and patchChildren applies them to the document in place,
// so that a refresh keeps the focus, the scroll positions and the selected text.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const SVG_TAGS = new Set(["svg", "path"]);
const CONTROL_CHARACTERS = /[\p{Cc}\p{Bidi_Control}\p{Zl}\p{Zp}]/gu;

// Keeps a name from reordering or breaking the text around it.
export function escapeControlCharacters(text) {
  return text.replace(CONTROL_CHARACTERS, (character) => {
    return `\\u${character.codePointAt(0).toString(16).padStart(4, "0")}`;
  });
}

function isPresent(value) {
  return value !== null && value !== undefined && value !== false;
}

// selector is "tag.class.class". A child is a description, a text, an array, null or false.
export function describeElement(selector, attributes, ...children) {
  const [tag, ...classNames] = selector.split(".");
  const className = [...classNames, attributes.class].filter(Boolean).join(" ");
  return { tag, attributes: { ...attributes, class: className || null }, children };
}

function createNode({ tag }) {
  if (tag === undefined) return document.createTextNode("");
  if (SVG_TAGS.has(tag)) return document.createElementNS(SVG_NAMESPACE, tag);
  return document.createElement(tag);
}

function patchAttributes(element, attributes) {
  for (const name of element.getAttributeNames()) {
    if (!isPresent(attributes[name])) element.removeAttribute(name);
  }
  for (const [name, value] of Object.entries(attributes)) {
    if (!isPresent(value)) continue;
    const text = escapeControlCharacters(String(value));
    if (element.getAttribute(name) !== text) element.setAttribute(name, text);
  }
}

export function patchChildren(parent, ...children) {
  let node = parent.firstChild;
  for (const child of children.flat(Infinity).filter(isPresent)) {
    if (node === null || node.localName !== child.tag) {
      const replacement = createNode(child);
      if (node === null) parent.append(replacement);
      else node.replaceWith(replacement);
      node = replacement;
    }
    if (child.tag === undefined) {
      const text = escapeControlCharacters(String(child));
      if (node.data !== text) node.data = text;
    } else {
      patchAttributes(node, child.attributes);
      patchChildren(node, child.children);
    }
    node = node.nextSibling;
  }
  while (node?.nextSibling) node.nextSibling.remove();
  node?.remove();
}
