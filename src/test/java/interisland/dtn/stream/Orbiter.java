package interisland.dtn.stream;

import interisland.base.health.Alarms;
import interisland.base.store.DiskRoom;
import interisland.base.store.MemoryStore;
import interisland.base.time.Scheduler;
import interisland.dtn.link.Link;
import interisland.dtn.link.routing.Topology;
import interisland.node.relay.Relay;

/** A relay in a {@link Space}, which can crash, lose its store, and start again. */
final class Orbiter {
  final Alarms alarms = new Alarms();
  private final Space space;
  private final String name;
  private MemoryStore store = new MemoryStore();
  private Scheduler.Host host;
  Relay relay;
  DiskRoom room = DiskRoom.AMPLE;

  Orbiter(Space space, String name) {
    this.space = space;
    this.name = name;
    host = space.scheduler.newHost();
    relay = newRelay();
    space.listen(
        name,
        datagram -> host.execute(() -> relay.link().receive(datagram)),
        () -> relay.use(topology()));
  }

  void kill() {
    host.kill();
    store.crash(space.random);
  }

  void restart(boolean wiped) {
    kill();
    store = wiped ? new MemoryStore() : store;
    host = space.scheduler.newHost();
    relay = newRelay();
  }

  private Relay newRelay() {
    var node =
        new Link.Surroundings(host, space.clock, space.random.split(), alarms, space.wire(name));
    return new Relay(topology(), store, () -> room, node);
  }

  private Topology topology() {
    return new Topology(space.federation, space.routes, space.keyring(name));
  }
}
