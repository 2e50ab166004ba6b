package interisland.dns;

import java.util.Optional;

/** Counts the records of a file or transfer that lie outside its zone. BIND too leaves them out. */
public final class Strays {
  private String first = "";
  private long count;

  public void add(String place, Rr record, Name apex) {
    if (count++ == 0) {
      first = place + ": " + record.owner() + " is outside the zone " + apex + ", and is left out";
    }
  }

  public Optional<String> warning() {
    return count == 0
        ? Optional.empty()
        : Optional.of(count == 1 ? first : first + " (" + count + " such records in all)");
  }
}
