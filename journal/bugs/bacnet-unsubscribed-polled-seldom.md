# Points without a subscription were polled seldom

**Found by** a model that tested the connectors.

**How it showed.** At a device that ignores SubscribeCOV, 17 of 20 sensors kept an old value.

**Cause.** An object was polled often only once its own subscription had failed, and one was tried every 13 s.

**Fix.** Two ignored subscriptions in a row make all of the device's points polled, until their own is taken.

**Cost.** Such a device gets a poll of each point every 10 s at once.

**Test.** `BacnetDoubts.AllPointsArePolledOftenWhileSubscriptionsAreIgnored`.
