package interisland.replication.feed.registry;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonFormat;
import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.Directory;
import interisland.federation.Deed;
import interisland.origin.serial.Ceiling;
import interisland.replication.feed.wire.ListedAt;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a deed tells its taker alone. All parties see the length, so it is padded.
 *
 * @param closed whether nothing under the suffix may leave until the taker's operator says so
 * @param hidden the patterns that hide zones under the suffix
 * @param followed the zones' sequences, and the islands that hold them whole. The papers of 0.5.0
 *     give null
 * @param settings those of the zones that have unusual ones. The papers of 0.5.0 give null
 * @param overlapped the zones at whose apex a zone above has a name too. The papers of 0.5.0 give
 *     null
 * @param abridged whether they were too long for the deed, so that the whole papers follow
 * @param leap how far a zone with no ceiling here must leap, as the suffix was once taken from a
 *     removed island. The papers of 0.6 give null
 * @param breaks the last of each apex's {@link Breaks}, in their order. Abridged papers, and those
 *     of 0.7, give null
 */
public record Papers(
    boolean closed,
    List<ZonePattern> hidden,
    List<Apex> apexes,
    @Nullable FollowerTable followed,
    @Nullable List<ZoneSettings> settings,
    @Nullable List<Name> overlapped,
    boolean abridged,
    @Nullable Long leap,
    @Nullable List<ListedAt> breaks) {
  private static final int DIGEST_BYTES = 16;
  private static final int LEAST_BYTES = 1024;
  private static final int LONG_PADDING = 1 << 20;

  /**
   * A zone's last version.
   *
   * @param digest the {@linkplain #brief start} of its digest, or nothing if any file will do
   * @param keeper the island that keeps the zone for export
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Promise(byte[] digest, String keeper) {
    /** For a resolver's zone, or one whose records are not known. */
    public static final Promise ANY = new Promise(new byte[0], Deed.NOBODY);

    /** For names that were part of a zone which stays at that island. Any zone may take them. */
    public static Promise partOfZoneAt(String island) {
      return new Promise(new byte[0], island);
    }

    public boolean isPartOfZoneAt(String island) {
      return isAny() && keeper.equals(island);
    }

    public boolean isAny() {
      return digest.length == 0;
    }

    public boolean matches(byte[] wholeDigest) {
      return !isAny() && Arrays.equals(digest, brief(wholeDigest));
    }
  }

  /**
   * A zone that goes with the suffix, or one that was removed there.
   *
   * @param promise null if it was removed
   * @param ceiling null if it has never had a serial
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Apex(Name name, @Nullable Promise promise, @Nullable Ceiling ceiling) {}

  public Papers(boolean closed, List<ZonePattern> hidden, List<Apex> apexes) {
    this(closed, hidden, apexes, null, null, null, false, null, null);
  }

  /** For a suffix whose zones are not known: its names miss until the operator has seen to them. */
  public static Papers unknown(Name suffix) {
    return new Papers(true, List.of(), List.of(new Apex(suffix, Promise.ANY, null)));
  }

  /** Null if they name no such zone, or it has never had a serial. */
  public @Nullable Ceiling ceiling(Name apex) {
    return apexes.stream()
        .filter(each -> each.name.equals(apex))
        .findFirst()
        .map(Apex::ceiling)
        .orElse(null);
  }

  /** The last break of the apex with this index. */
  public ListedAt lastBreak(int index) {
    return breaks == null || index >= breaks.size() ? ListedAt.UNKNOWN : breaks.get(index);
  }

  /** Whether a whole zone has more at or below an apex than a delegation. */
  public static boolean hasNamesAt(Zone above, Name apex) {
    return above.exists(apex) && requireNonNull(above.verdict(apex)).kind() == Verdict.Kind.EXISTS;
  }

  public static byte[] brief(byte[] digest) {
    return Arrays.copyOf(digest, Math.min(digest.length, DIGEST_BYTES));
  }

  /** The padded bytes of the whole papers. A deed may not have room for them. */
  public byte[] toBytes() {
    byte[] plain = new ByteWriter().sized(Cbor.encode(this)).toBytes();
    return Arrays.copyOf(
        plain,
        plain.length > Directory.MAX_PAPERS_BYTES
            ? Math.ceilDiv(plain.length, LONG_PADDING) * LONG_PADDING
            : Math.max(LEAST_BYTES, Integer.highestOneBit(plain.length - 1) << 1));
  }

  /** As much as a deed has room for. An island of 0.6 gets no more. */
  public byte[] toAbridgedBytes(Name suffix) {
    Papers unknown = unknown(suffix);
    return Stream.of(
            new Papers(
                closed,
                hidden,
                apexes,
                followed == null ? null : followed.shortened(),
                settings,
                overlapped,
                true,
                leap,
                null),
            new Papers(closed, hidden, apexes, null, settings, overlapped, true, leap, null),
            new Papers(closed, hidden, apexes, null, null, null, true, leap, null),
            new Papers(
                unknown.closed, unknown.hidden, unknown.apexes, null, null, null, true, leap, null))
        .map(Papers::toBytes)
        .filter(bytes -> bytes.length <= Directory.MAX_PAPERS_BYTES)
        .findFirst()
        .orElseThrow();
  }

  public static Papers read(byte[] padded) {
    return Cbor.decode(new ByteReader(padded).sized(), Papers.class);
  }
}
