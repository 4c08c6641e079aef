// The form that tries a read.

import { callAPI, escapeControls } from "./api.js";

const splitList = (text) => text.split(/[\s,[\]]+/).filter(Boolean);

function buildRequest({ entity, edgeTypes, vector, k }) {
  const request = {};
  if (entity) {
    request.features = { entity_id: entity };
    request.walk = { start_node_id: entity, edge_types: edgeTypes.split(",").map((type) => type.trim()).filter(Boolean) };
  }
  // The components are sent as typed, so that the API's error names one that is not a number.
  if (vector) request.documents = { vector: splitList(vector), k: k || 0 };
  return request;
}

document.getElementById("read-form").addEventListener("submit", async (event) => {
  event.preventDefault();
  const output = document.getElementById("read-result");
  try {
    const response = await callAPI("v1/context", buildRequest(Object.fromEntries(new FormData(event.target))));
    [output.className, output.textContent] = ["", JSON.stringify(response, null, 2).split("\n").map(escapeControls).join("\n")];
  } catch (error) {
    [output.className, output.textContent] = ["failing", error.message];
  }
});
