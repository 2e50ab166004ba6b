package interisland.link;

import java.util.function.Consumer;

/**
 * A party's means to exchange parcels with any other, relays included. Custodians carry them as
 * they carry letters, but nothing sends a lost one again. The owner of the custody owns it.
 */
public interface Notices {
  /** The reader gets each {@link Parcel#isNotice notice} for this party. It may hold anything. */
  void listen(Consumer<Parcel> reader);

  /** Takes a parcel of ours into custody. At a gateway, only while a command is applied. */
  void send(Lane lane, Parcel parcel);

  /** Whether a notice for that party could leave now or within seconds. */
  boolean canReach(String party);
}
