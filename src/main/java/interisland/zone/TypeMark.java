package interisland.zone;

import interisland.dns.Name;
import java.util.Arrays;
import org.xbill.DNS.Type;

/**
 * The name of a {@link Caveat} which says that a zone lacks one type. It is one label below the
 * name that it speaks of, so lists store and carry it like any other. Version 0.7 takes it for a
 * name that nobody asks for. A mark at a wildcard speaks for the names which that wildcard answers.
 *
 * <p>The label has a byte that is 1 if the names below are meant too, and then the type in four
 * bytes of four bits each, which no change of case can alter.
 */
public final class TypeMark {
  /** The label's size, with its length. */
  public static final int BYTES = 6;

  private static final int FIRST_DIGIT = 2;
  private static final int DIGIT_BITS = 4;
  private static final int LAST_DIGIT = 15;

  private TypeMark() {}

  /** The mark of a type at a name. One that has no room for it is covered from above. */
  public static Name of(Name name, int type, boolean withNamesBelow) {
    if (name.length() + BYTES > Name.MAX_BYTES) {
      return of(name.parent(), type, true);
    }
    byte[] wire = new byte[BYTES + name.length()];
    System.arraycopy(name.wire(), 0, wire, BYTES, name.length());
    write(wire, 0, type, withNamesBelow);
    return Name.adopt(wire);
  }

  /**
   * The mark that goes with a caveat which was folded to an apex, and stops the zone's wildcards.
   */
  public static Name ofWildcards(Name apex) {
    return of(apex, Type.ANY, true);
  }

  /** Writes the label at an offset. */
  public static void write(byte[] into, int at, int type, boolean withNamesBelow) {
    into[at] = BYTES - 1;
    into[at + 1] = (byte) (withNamesBelow ? 1 : 0);
    for (int i = BYTES - 1, left = type; i >= FIRST_DIGIT; i--, left >>= DIGIT_BITS) {
      into[at + i] = (byte) (left & LAST_DIGIT);
    }
  }

  public static boolean is(Name name) {
    return name.length() > BYTES
        && Arrays.equals(name.wire(), of(name.parent(), type(name), name.wire()[1] == 1).wire());
  }

  /** The highest name that a caveat speaks of, whether or not it is a mark. */
  public static Name subject(Name caveat) {
    Name name = is(caveat) ? caveat.parent() : caveat;
    return name.isWildcard() ? name.parent() : name;
  }

  /** The caveat at a name above that covers this one, and all of its kind. */
  public static Name foldedTo(Name top, Name caveat) {
    return is(caveat) ? of(top, type(caveat), true) : top;
  }

  private static int type(Name mark) {
    int type = 0;
    for (int i = FIRST_DIGIT; i < BYTES; i++) {
      type = type << DIGIT_BITS | (mark.wire()[i] & LAST_DIGIT);
    }
    return type;
  }
}
