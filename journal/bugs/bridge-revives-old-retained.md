# Bridge revives old retained

**Found by** a model that tested the connectors.

**How it showed.** Ten old retained readings counted as new.

**Cause.** A topic's first retained message was always fresh.

**Fix.** Within 10 s of a bridge's notice it is a possible copy. **Cost:** a device's very first untimed, retained reading is refused then. **Left:** a bridge that gives no notice.

**Test.** `Subscriber.ABridgesFirstRetainedMessageOfATopicMayBeOld`
