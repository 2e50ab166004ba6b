package interisland.zone;

import interisland.dns.Name;

/** A place in the {@link ZoneTables}. An apex has one for its zone, and one for its former zone. */
record Slot(Name apex, boolean former) {
  static Slot of(Name apex) {
    return new Slot(apex, false);
  }
}
