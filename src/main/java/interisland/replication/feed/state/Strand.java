package interisland.replication.feed.state;

import com.fasterxml.jackson.annotation.JsonFormat;
import interisland.federation.Deed;
import interisland.replication.feed.wire.Control;
import org.jspecify.annotations.Nullable;

/**
 * A run of a zone's versions that were all published, whichever islands made them. A zone that is
 * listed in another version than it left a list in begins a new strand, since it may have been
 * hidden to take something out. Versions are known by the start of their digests.
 *
 * @param reached the version that last entered or left a list
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Strand(long began, long reached) {
  /**
   * The sequence at which an island lists a zone if it has yet to learn where the giver's ended. It
   * is far beyond that, so sequences still rise along a strand: a deed's generation is a time.
   */
  public static long sequenceWithoutPapers(Deed deed) {
    return Math.clamp(deed.since(), 0, 1L << 42) << 4;
  }

  /**
   * The same for a zone whose strand began with other records. Subscribers could otherwise take the
   * start of the strand for the island's first version.
   */
  public static long sequenceInMidStrand(Deed deed) {
    return sequenceWithoutPapers(deed) + 1;
  }

  /** The strand of a zone that is listed with this digest. */
  public static Strand entering(@Nullable Strand before, byte[] digest) {
    long version = Control.Version.checkOf(digest);
    return before != null && before.reached == version ? before : new Strand(version, version);
  }

  /** The strand of a zone that leaves the list with this digest. */
  public static Strand leaving(@Nullable Strand before, byte[] digest) {
    long version = Control.Version.checkOf(digest);
    return new Strand(before == null ? version : before.began, version);
  }

  /** Whether a later origin's strand is this one. Without papers, it begins where this one ends. */
  public boolean goesOnIn(long laterBegan) {
    return laterBegan == began || laterBegan == reached;
  }
}
