package interisland.zone;

import java.util.Arrays;

/**
 * Why a zone may be behind what was shown of its history, and so must miss. Each reason has one
 * owner, which alone sets and ends it. The bits are part of the disk format.
 */
public enum Behind {
  /** An earlier version gave no reason, so any owner's release ends it. */
  UNSTATED(1),

  /** An own zone awaits a safe serial. {@code origin.serial} owns it. */
  SERIAL(8),

  /** A followed zone awaits its primary's word. {@code external.xfr} owns it. */
  PRIMARY(16),

  /** A whole replica has yet to catch up, or is set aside. {@code replication.feed} owns it. */
  FEED(32),

  /** A partial replica awaits a later seal. {@code replication.partial} owns it. */
  REPLIES(64);

  static final int ALL_BITS = Arrays.stream(values()).mapToInt(each -> each.bit).sum();

  final int bit;

  Behind(int bit) {
    this.bit = bit;
  }
}
