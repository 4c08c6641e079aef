// Calls the gateway's HTTP API. The token stays in this tab's memory.

const tokenForm = document.getElementById("token-form");
let token = "";

tokenForm.addEventListener("submit", (event) => {
  event.preventDefault();
  token = document.getElementById("token").value.trim();
  tokenForm.hidden = true;
});

// escapeControls makes visible the characters that could break a line or reorder the text around them.
export function escapeControls(text) {
  return text.replace(/[\p{Cc}\p{Zl}\p{Zp}\p{Bidi_Control}]/gu, (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`);
}

// callAPI sends a GET, or a POST if there is a body, and throws the API's error message.
export async function callAPI(path, body) {
  const sentToken = token;
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(10_000),
  });
  if ((response.status === 401 || response.status === 403) && sentToken === token) tokenForm.hidden = false;
  const result = await response.json();
  if (!response.ok) throw new Error(escapeControls([result.details?.[0]?.reason, result.message].filter(Boolean).join(": ")));
  return result;
}
