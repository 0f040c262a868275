// A Sparkplug B edge node, on Eclipse Tahu's client. Each line of input is a JSON array of one of the client's
// methods and its arguments, and is answered by a line "done". Each command that it gets is printed as JSON.
// Usage: node edge_node.js BROKER_URL GROUP NODE
const readline = require("readline");
const sparkplug = require("sparkplug-client");

const [serverUrl, groupId, edgeNode] = process.argv.slice(2);
const node = sparkplug.newClient({
  serverUrl, groupId, edgeNode, clientId: edgeNode, username: "", password: "", keepalive: 60,
});
// A message, at QoS 1 by default, with no data types, as the specification lets data be.
node.publishBare = (topic, payload, qos = 1) => {
  const schema = require("sparkplug-payload/lib/sparkplugPayloadProto").org.eclipse.tahu.protobuf.Payload;
  node.addSeqNumber(payload);
  node.client.publish(topic, Buffer.from(schema.encode(payload).finish()), { qos });
};
node.awaitConnection = () => {};
node.on("ncmd", (payload) => {
  console.log(JSON.stringify(Object.fromEntries(payload.metrics.map(({ name, value }) => [name, value]))));
});
node.client.once("connect", async () => {
  node.client.stream.setNoDelay();
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [method, ...args] = JSON.parse(line);
    node[method](...args);
    // Once this is acknowledged, the broker has had all that came before it.
    await new Promise((resolve) => node.client.publish("fence", "", { qos: 1 }, resolve));
    console.log("done");
  }
});
