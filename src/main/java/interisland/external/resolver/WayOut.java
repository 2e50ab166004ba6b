package interisland.external.resolver;

import static interisland.base.health.Refusal.invalid;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.external.resolver.OutsideZone.Rank;
import interisland.external.xfr.Server;
import interisland.replication.partial.wire.Turn;
import interisland.zone.Verdict;
import interisland.zone.ZoneRules;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * A zone of this island that is filled, name by name, from a recursive resolver.
 *
 * @param minTtlS the least time between two looks at a name, and the TTL of every record
 * @param types the record types that are asked for; A is always the first
 * @param window {@link #queriesAtOnce}, or null for the default, which format 6 did not store
 * @param trustsAd whether the resolver's AD flag is passed on, which DANE and SSHFP need. It is off
 *     by default, since whoever is on the way to the resolver can forge that flag. Turn it on for a
 *     validating resolver on this machine or a trusted network. See journal/ad-flag.md
 * @param share whether an island that subscribes to the zone is sent all its names. That spares a
 *     small island about a quarter of its waits, but shows it what others ask for. So it is off
 *     unless the islands trust each other with that. See journal/sharing-outside-names.md
 */
public record WayOut(
    Name apex,
    Server resolver,
    long staleAfterMs,
    int minTtlS,
    int maxNames,
    List<Integer> types,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer window,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean trustsAd,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean share) {
  public static final int DEFAULT_QUERIES_AT_ONCE = 32;
  public static final int MOST_QUERIES_AT_ONCE = 1024;
  public static final int DEFAULT_MIN_TTL_S = 300;
  public static final int MAX_TTL_S = 86_400;
  public static final int DEFAULT_MAX_NAMES = 100_000;
  public static final int MOST_NAMES = 10_000_000;
  public static final int MAX_TYPES = 32;
  public static final List<Integer> DEFAULT_TYPES =
      List.of(
          Type.A,
          Type.AAAA,
          Type.MX,
          Type.TXT,
          Type.SRV,
          Type.PTR,
          Type.NS,
          Type.SOA,
          Type.CAA,
          Type.HTTPS,
          Type.SVCB,
          Type.TLSA,
          Type.SSHFP,
          Type.NAPTR);

  /**
   * A name takes about 250 bytes at a leader, so such a limit needs a quarter of the heap's size.
   */
  private static final int HEAP_A_NAME = 1000;

  private static final int LEAST_HEAVY_TICKETS = 16;

  /**
   * Floods may keep one name in so many, since a whole site behind one cache looks like a flood.
   */
  private static final int NAMES_A_FLOODED = 16;

  public WayOut {
    types = Stream.concat(Stream.of(Type.A), types.stream()).distinct().toList();
    if (minTtlS < 1 || minTtlS > MAX_TTL_S) {
      throw invalid("the least TTL must be from 1 to " + MAX_TTL_S + " seconds");
    }
    if (maxNames < 1 || maxNames > MOST_NAMES) {
      throw invalid("the number of names must be from 1 to " + MOST_NAMES);
    }
    if (types.size() > MAX_TYPES) {
      throw invalid("at most " + MAX_TYPES + " types can be asked for");
    }
    if (window != null && (window < 1 || window > MOST_QUERIES_AT_ONCE)) {
      throw invalid("the queries at once must be from 1 to " + MOST_QUERIES_AT_ONCE);
    }
    window = Objects.equals(window, DEFAULT_QUERIES_AT_ONCE) ? null : window;
  }

  public WayOut(
      Name apex,
      Server resolver,
      long staleAfterMs,
      int minTtlS,
      int maxNames,
      List<Integer> types) {
    this(apex, resolver, staleAfterMs, minTtlS, maxNames, types, null, false, false);
  }

  /** The limit of names that suits a gateway with a heap of this size. */
  public static int namesFor(long heapBytes) {
    return Math.clamp(
        heapBytes / HEAP_A_NAME / DEFAULT_MAX_NAMES * DEFAULT_MAX_NAMES,
        DEFAULT_MAX_NAMES,
        MOST_NAMES);
  }

  /** How many queries for held names may be under way. */
  public int queriesAtOnce() {
    return window == null ? DEFAULT_QUERIES_AT_ONCE : window;
  }

  /** Any other window, given its size by default. */
  int scaled(int usual) {
    return Math.ceilDiv(usual * queriesAtOnce(), DEFAULT_QUERIES_AT_ONCE);
  }

  public WayOut trustingAd(boolean trusts) {
    return new WayOut(
        apex, resolver, staleAfterMs, minTtlS, maxNames, types, window, trusts, share);
  }

  public WayOut sharing(boolean shares) {
    return new WayOut(
        apex, resolver, staleAfterMs, minTtlS, maxNames, types, window, trustsAd, shares);
  }

  WayOut withBound(long boundMs) {
    return new WayOut(apex, resolver, boundMs, minTtlS, maxNames, types, window, trustsAd, share);
  }

  /**
   * The {@linkplain Rank#weight weight} of a name that is wanted in this turn, or by no host. A
   * host floods the resolver once it has asked for a good part of the limit.
   */
  int weightOf(@Nullable Turn turn) {
    int heavy = Turn.of(0, Math.max(maxNames / 4, LEAST_HEAVY_TICKETS)).weight();
    return turn == null || turn.weight() >= heavy
        ? Rank.FLOOD
        : turn.isOrdered() ? Rank.PRELOADED : Rank.ORDINARY;
  }

  /** How many names of floods stay while ordinary ones can give way. */
  int floodShare() {
    return maxNames / NAMES_A_FLOODED;
  }

  /** The verdict on a name that is denied for every type. It speaks for no other. */
  Verdict denial(Name name) {
    SortedSet<Integer> known = new TreeSet<>(types);
    known.add(Type.CNAME);
    List<Rr> records = List.of(Verdict.knownTypes(name, known));
    return new Verdict(Verdict.Kind.ABSENT, records, List.of());
  }

  /** Parses a type that can be asked for alone, and is the same whoever asks. */
  public static int type(String text) {
    int type = Type.value(text.strip());
    if (type < 0
        || ZoneRules.isMeta(type)
        || ZoneRules.isSingleton(type)
        || ZoneRules.maySitBesideCname(type)) {
      throw invalid("'" + text + "' is not a record type that can be fetched; aliases always are");
    }
    return type;
  }
}
