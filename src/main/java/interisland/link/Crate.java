package interisland.link;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.codec.MalformedException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What one island sends to several, which travels as one for as long as their ways are the same.
 * Either each addressee has a sealed sheet of its own, or all get the same enclosure. Custodians
 * only sort the addressees. An ordinary parcel reads as a crate with one sheet.
 *
 * @param label gives the source, priority and hops
 * @param enclosure empty if the addressees have sheets
 */
public record Crate(Parcel label, List<Addressee> addressees, byte[] enclosure) {
  /** Bounds how many parcels a custodian makes of one. */
  public static final int MAX_ADDRESSEES = 64;

  /** Leaves room for the parcel's header, and for about 48 addressees with nearby numbers. */
  public static final int MAX_ENCLOSURE_BYTES = Parcel.MAX_BYTES - 60;

  /** The destination of a parcel that holds a crate. No party has this number. */
  private static final long SEVERAL = 0;

  private static final byte[] NOTHING = {};

  /** An island's node number, and its sheet if there is no enclosure. */
  public record Addressee(long number, byte[] sealed) {}

  public static Crate ofSheets(long source, int priority, List<Addressee> addressees) {
    return new Crate(new Parcel(source, SEVERAL, priority, false, 0, NOTHING), addressees, NOTHING);
  }

  /** The same enclosure in place of these sheets. */
  public Crate enclosing(byte[] bytes) {
    return new Crate(
        label,
        addressees.stream().map(each -> new Addressee(each.number, NOTHING)).toList(),
        bytes);
  }

  public static Crate of(Parcel parcel) {
    if (parcel.destination() != SEVERAL) {
      return new Crate(
          parcel, List.of(new Addressee(parcel.destination(), parcel.sealed())), NOTHING);
    }
    ByteReader in = new ByteReader(parcel.sealed());
    byte[] enclosure = in.sized();
    List<Addressee> addressees = new ArrayList<>();
    for (long number = 0; in.remaining() > 0; ) {
      long gap = Ranges.number(in);
      if (gap == 0 || addressees.size() == MAX_ADDRESSEES) {
        throw new MalformedException("a crate names an island twice, or too many");
      }
      number += gap;
      addressees.add(new Addressee(number, enclosure.length == 0 ? in.sized() : NOTHING));
    }
    return new Crate(parcel, addressees, enclosure);
  }

  public Crate only(List<Addressee> some) {
    return new Crate(label, some, enclosure);
  }

  /** An addressee's sheet, as an ordinary parcel. */
  public Parcel sheet(Addressee addressee) {
    return parcel(addressee.number, addressee.sealed);
  }

  /** The fewest parcels that hold it, filled in the order of the addressees' numbers. */
  List<Parcel> pack() {
    if (addressees.size() == 1) {
      return List.of(toParcel(addressees));
    }
    List<Parcel> parcels = new ArrayList<>();
    List<Addressee> left =
        addressees.stream().sorted(Comparator.comparingLong(Addressee::number)).toList();
    while (!left.isEmpty()) {
      int count = Math.min(left.size(), MAX_ADDRESSEES);
      while (count > 1 && toParcel(left.subList(0, count)).toBytes().length > Parcel.MAX_BYTES) {
        count--;
      }
      parcels.add(toParcel(left.subList(0, count)));
      left = left.subList(count, left.size());
    }
    return parcels;
  }

  private Parcel toParcel(List<Addressee> some) {
    if (some.size() == 1 && enclosure.length == 0) {
      return sheet(some.getFirst());
    }
    ByteWriter out = new ByteWriter().sized(enclosure);
    long last = 0;
    for (Addressee each : some) {
      out.varint(each.number - last);
      last = each.number;
      if (enclosure.length == 0) {
        out.sized(each.sealed);
      }
    }
    return parcel(SEVERAL, out.toBytes());
  }

  private Parcel parcel(long destination, byte[] contents) {
    return new Parcel(
        label.source(), destination, label.priority(), label.awaited(), label.hops(), contents);
  }
}
