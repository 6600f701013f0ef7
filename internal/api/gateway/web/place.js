// The page's address says what it shows: #TARGET, or #TARGET/PATH for one call.

function decoded(text) {
  try {
    return decodeURIComponent(text);
  } catch {
    return text; // it has a % that starts no escape
  }
}

/** Reads the address's fragment. */
export function currentPlace() {
  const [target, path] = location.hash.slice(1).split("/").map(decoded);
  return { target, path };
}

/** Returns the fragment for what someone has typed or pasted. What is not understood is kept, for the gateway to explain. */
export function fragmentFor(text) {
  const [, account, slot, at] = text.match(/(?<![\da-z])(0x[\da-f]{40})(?![\da-z])(:\w+)?(?:\s*(?:@|at\s|\s)\s*(?:block\s*)?(\d[\w,]*))?/i) ?? [];
  if (account && !/[\da-f]{64}/i.test(text.replace(slot, ""))) return `#${account}${slot ?? ""}${at ? `@${at.replaceAll(",", "")}` : ""}`;
  // Only a link to a gateway's page has a fragment that means a target: "issue #12" does not.
  const link = text.trim().replace(location.origin + location.pathname, "");
  const own = link.match(/^(?![^#]*(?:[\da-f]{64}|\/blocks?\/))(?:https?:\/\/[^\s#/]+|[^\s#]+\/)?#((?:0x)?[\da-f]+(?::\w+)?(?:\/[\d.]+)?)$/i)?.[1];
  const hash = text.match(/(?<![\da-z])(?:0x)?[\da-f]{64}(?![\da-z])/i)?.[0];
  const ungrouped = text.replaceAll(/(?<=\d)(?:[,_]|%2C)(?=\d{3}(?![\da-z]))/gi, "");
  const block = (ungrouped.match(/\/blocks?\/(\d+)\b(?![,.%]\d)/i) ?? ungrouped.match(/^\s*block\s*#?(\d+)\s*$/i))?.[1];
  const spacedNumber = /^\s*\d{1,3}(?:\s\d{3})+\s*$/.test(text); // "1 200" may be block 1200, or 1:200
  const position = spacedNumber ? null : ungrouped.match(/^\s*(\d\w*)\s*[:/ ]?\s*(\w*)\s*$/);
  const call = text.match(/^\s*(\w+(?::\w+)?\/0(?:\.\d+)+|(?:\w+:\w+|\w{64,66})\/0)\s*$/)?.[1];
  return `#${own ?? call ?? hash ?? block ?? position?.slice(1).filter(Boolean).join(":") ?? encodeURIComponent(text.trim())}`;
}
