// Calls the gateway's HTTP API. The token stays in this tab's memory.

const tokenForm = document.getElementById("token-form");
let token = "";

tokenForm.addEventListener("submit", (event) => {
  event.preventDefault();
  token = document.getElementById("token").value.trim();
  tokenForm.hidden = true;
});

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
  if (!response.ok) throw new Error([result.details?.[0]?.reason, result.message].filter(Boolean).join(": "));
  return result;
}
