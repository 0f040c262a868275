// Plays BACnet/IP devices, routers and a BBMD on loopback, with @bacnet-js/client's codec.
// Usage: node devices.js SITE.json CAPTURE
// Each line on stdin changes a device, and gets a line on stdout. CAPTURE gets each datagram that comes in.
const dgram = require('dgram');
const { EventEmitter, once } = require('events');
const fs = require('fs');
const path = require('path');
const readline = require('readline');
const { default: Client, ApplicationTag: Tag, PropertyIdentifier: Property, ObjectType, ErrorClass, ErrorCode,
  EngineeringUnits, BvlcResultPurpose: Link, Segmentation } = require('@bacnet-js/client');

const layer = (name) => require(path.join(path.dirname(require.resolve('@bacnet-js/client')), 'lib', name));
const [bvlc, npdu] = [layer('bvlc'), layer('npdu')];
const BROADCAST = '127.255.255.255';
const site = JSON.parse(fs.readFileSync(process.argv[2]));
const capture = fs.openSync(process.argv[3], 'a');
const sockets = new Map();
const foreignDevices = new Set();

function socketAt(host) {
  if (!sockets.has(host)) {
    const socket = dgram.createSocket({ type: 'udp4', reuseAddr: host === BROADCAST }).setMaxListeners(0);
    socket.on('message', (bytes, from) => {
      if (sockets.has(from.address)) return;
      fs.writeSync(capture, `${from.address} ${bytes.toString('hex')}\n`);
      socket.emit('frame', bytes, `${from.address}:${from.port}`);
    });
    sockets.set(host, socket.bind(site.port, host, () => socket.setBroadcast(true)));
  }
  return sockets.get(host);
}

function send(host, bytes, to) {
  const [address, port] = to.split(':');
  socketAt(host).send(bytes, Number(port), address);
}

function framed(purpose, body, origin) {
  const bytes = Buffer.concat([Buffer.alloc(origin ? 10 : 4), body]);
  bvlc.encode(bytes, purpose, bytes.length, origin);
  return bytes;
}

// Is also the device's router if it has a network. A remote device's broadcasts pass only through the BBMD.
class Transport extends EventEmitter {
  constructor(device) {
    super();
    this.device = device;
    for (const host of device.remote ? [device.host] : [device.host, BROADCAST])
      socketAt(host).on('frame', (bytes, from) => this.receive(bytes, from));
  }

  open() {}

  getMaxPayload() { return 1476; }

  receive(bytes, from) {
    const { net, adr } = npdu.decode(bytes, 4).destination ?? {};
    const isAddressed = net === 0xffff || (net === this.device.network && adr?.[0] === this.device.mac);
    if (isAddressed && !this.device.dead) this.emit('message', bytes, from);
  }

  send(buffer, length, to) {
    const { host, network, mac, remote } = this.device;
    const header = { buffer: Buffer.alloc(20), offset: 0 };
    npdu.encode(header, 0, undefined, network && { net: network, adr: [mac] });
    const body = Buffer.concat([header.buffer.subarray(0, header.offset), buffer.subarray(6, length)]);
    if (to) return send(host, framed(Link.ORIGINAL_UNICAST_NPDU, body), to);
    if (!remote) return send(host, framed(Link.ORIGINAL_BROADCAST_NPDU, body), `${BROADCAST}:${site.port}`);
    for (const one of foreignDevices) send(site.bbmd, framed(Link.FORWARDED_NPDU, body, `${host}:${site.port}`), one);
  }
}

function idOf(name) {
  const [type, instance] = name.split(':');
  return { type: ObjectType[type.toUpperCase().replaceAll('-', '_')], instance: Number(instance) };
}

const nameOf = (id) => `${ObjectType[id.type].toLowerCase().replaceAll('_', '-')}:${id.instance}`;

class Device {
  constructor(description) {
    Object.assign(this, description);
    this.subscriptions = new Map();
    this.transport = new Transport(this);
    this.client = new Client({ transport: this.transport });
    const services = ['whoIs', 'readProperty', 'subscribeCov', ...(this.simple ? [] : ['readPropertyMultiple'])];
    for (const service of services) this.client.on(service, (request) => this[service](request));
  }

  // Gives a tag and a value, of which the value may be undefined.
  lookUp(objectId, { id, index }) {
    if (objectId.type === ObjectType.DEVICE) {
      if (id !== Property.OBJECT_LIST) {
        return { [Property.OBJECT_NAME]: [Tag.CHARACTER_STRING, this.name],
          [Property.OBJECT_IDENTIFIER]: [Tag.OBJECTIDENTIFIER, idOf(`device:${this.instance}`)],
          [Property.MAX_APDU_LENGTH_ACCEPTED]: [Tag.UNSIGNED_INTEGER, this.network ? 206 : 1476] }[id];
      }
      const list = [`device:${this.instance}`, ...Object.keys(this.objects)];
      return index === 0 ? [Tag.UNSIGNED_INTEGER, list.length] : [Tag.OBJECTIDENTIFIER, idOf(list[index - 1])];
    }
    const object = this.objects[nameOf(objectId)];
    switch (id) {
      case Property.OBJECT_NAME: return [Tag.CHARACTER_STRING, object.name];
      case Property.PRESENT_VALUE: return [Tag[object.tag ?? 'REAL'], Number(object.value)];
      case Property.STATUS_FLAGS: return [Tag.BIT_STRING, { bitsUsed: 4, value: [object.flags ?? 0] }];
      case Property.RELIABILITY: return [Tag.ENUMERATED, object.reliability];
      case Property.OUT_OF_SERVICE: return [Tag.BOOLEAN, object.out_of_service ?? false];
      case Property.UNITS: return [Tag.ENUMERATED, object.unit_code ?? EngineeringUnits[object.units]];
    }
  }

  read(objectId, property) {
    const isSelf = objectId.type === ObjectType.DEVICE && [this.instance, 4194303].includes(objectId.instance);
    const error = (errorClass, errorCode) => ({ value: { type: 'BacnetError', errorClass, errorCode } });
    if (!isSelf && !this.objects[nameOf(objectId)]) return error(ErrorClass.OBJECT, ErrorCode.UNKNOWN_OBJECT);
    if (!isSelf && this.busy) return error(ErrorClass.DEVICE, ErrorCode.DEVICE_BUSY);
    const [type, value] = this.lookUp(objectId, property) ?? [];
    return value === undefined ? error(ErrorClass.PROPERTY, ErrorCode.UNKNOWN_PROPERTY) : { type, value };
  }

  whoIs({ payload: { lowLimit = 0, highLimit = Infinity } }) {
    if (lowLimit <= this.instance && this.instance <= highLimit)
      this.client.iAmResponse(undefined, this.instance, Segmentation.NO_SEGMENTATION, 0);
  }

  readProperty({ header: { sender }, invokeId, service, payload: { objectId, property } }) {
    const found = this.read(objectId, property);
    if (found.type) return this.client.readPropertyResponse(sender, invokeId, objectId, property, found);
    this.client.errorResponse(sender, service, invokeId, found.value.errorClass, found.value.errorCode);
  }

  readPropertyMultiple({ header: { sender }, invokeId, payload }) {
    this.client.readPropertyMultipleResponse(sender, invokeId, payload.properties.map(({ objectId, properties }) => (
      { objectId, values: properties.map((property) => ({ property, value: [this.read(objectId, property)] })) })));
  }

  subscribeCov({ header: { sender }, invokeId, service, payload }) {
    this.subscriptions.set(`${sender.address} ${nameOf(payload.monitoredObjectId)}`, { sender, ...payload });
    this.client.simpleAckResponse(sender, service, invokeId);
    this.notify(nameOf(payload.monitoredObjectId));
  }

  notify(name) {
    for (const { sender, subscriberProcessId, monitoredObjectId: id, lifetime } of this.subscriptions.values()) {
      if (nameOf(id) !== name) continue;
      const values = [Property.PRESENT_VALUE, Property.STATUS_FLAGS].map((one) => (
        { property: { id: one }, value: [this.read(id, { id: one })] }));
      this.client.unconfirmedCOVNotification(sender, subscriberProcessId, this.instance, id, lifetime, values);
    }
  }

  change({ object, to, quietly, dead }) {
    this.dead = dead;
    if (dead) this.subscriptions.clear();
    if (object) Object.assign(this.objects[object], to);
    if (object && !quietly) this.notify(object);
  }
}

const devices = site.devices.map((description) => new Device(description));

if (devices.some(({ remote }) => remote)) socketAt(site.bbmd).on('frame', (bytes, from) => {
  if (bvlc.decode(bytes, 0).func === Link.REGISTER_FOREIGN_DEVICE) {
    foreignDevices.add(from);
    send(site.bbmd, framed(Link.BVLC_RESULT, Buffer.alloc(2)), from);
  } else if (foreignDevices.has(from)) {
    for (const device of devices.filter(({ remote }) => remote)) device.transport.receive(bytes, from);
  }
});

Promise.all([...sockets.values()].map((socket) => once(socket, 'listening'))).then(async () => {
  console.log('ready');
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const change = JSON.parse(line);
    devices.find(({ instance }) => instance === change.instance).change(change);
    console.log('done');
  }
  process.exit();
});
