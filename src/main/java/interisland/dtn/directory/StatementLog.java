package interisland.dtn.directory;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.codec.Sha256;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statements that a party has taken, in the order in which it took them, and its {@linkplain
 * Aside asides}. Passed on in that order, each statement finds its issuer's keys as they then were.
 * Only the latest plan is kept.
 */
final class StatementLog {
  /** Bounds what one party can make all others store. */
  static final int MAX_PER_SUBJECT = 1000;

  private static final byte[] PREFIX = Keyspace.DIRECTORY.key(1).toBytes();

  /** Where the log ended when a row was last dropped. No position is used twice. */
  private static final byte[] END = Keyspace.DIRECTORY.key(16).toBytes();

  private static final List<Audience> UNSPARED = List.of(Audience.ALL, Audience.UNBRIEFED);
  private static final String ASIDE = "aside for ";
  private static final String DEPOSIT = "deposit of ";

  /** An aside's version is its position. */
  record Row(
      long position, String subject, long version, Statement.Signed signed, Audience audience) {
    /** A row that names no audience is for all. */
    Row {
      audience = Objects.requireNonNullElse(audience, Audience.ALL);
    }
  }

  /**
   * What is needed to drop a row, or to know a copy of its statement, without reading it. It may be
   * a plan of many megabytes, which reading holds three times over.
   */
  private record Heading(String subject, long version, List<Audience> audiences, byte[] digest) {}

  private final Store store;
  private final Map<Long, Heading> headings = new HashMap<>();
  private final Map<String, NavigableMap<Long, Long>> positions = new HashMap<>();

  /** For each audience, the sizes of its rows by position. */
  private final Map<Audience, NavigableMap<Long, Integer>> sizes = new HashMap<>();

  private long end;

  StatementLog(Store store) {
    this.store = store;
    byte[] saved = store.get(END);
    end = saved == null ? 0 : Cbor.decode(saved, Long.class);
    store.scanPrefix(
        PREFIX,
        (_, value) -> {
          index(Cbor.decode(value, Row.class));
          return true;
        });
  }

  long end() {
    return end;
  }

  /** The position of the last row for any of these, or 0. */
  long endFor(List<Audience> audiences) {
    long last = 0;
    for (Audience audience : audiences) {
      NavigableMap<Long, Integer> rows = sizesOf(audience);
      last = rows.isEmpty() ? last : Math.max(last, rows.lastKey());
    }
    return last;
  }

  /** Whether the log has this statement, or a plan that replaces it. */
  boolean covers(String subject, long version) {
    NavigableMap<Long, Long> versions = positionsOf(subject);
    return isPlan(subject) ? versions.ceilingKey(version) != null : versions.containsKey(version);
  }

  /**
   * Whether this takes the place of another statement of its subject and version. A party that has
   * gone back in time may use a version twice, and all must then choose alike. Offers and deeds
   * have an order of their own.
   */
  boolean isOutbidBy(Statement statement, Statement.Signed signed) {
    Long position = rivalOf(statement);
    return position != null
        && !Arrays.equals(
            Sha256.of(signed.statement()), requireNonNull(headings.get(position)).digest())
        && Arrays.compare(signed.statement(), row(position).signed().statement()) > 0;
  }

  private @Nullable Long rivalOf(Statement statement) {
    var last = positionsOf(statement.logSubject()).lastEntry();
    return last == null
            || last.getKey() != statement.version()
            || statement.body() instanceof Statement.Transfer
        ? null
        : last.getValue();
  }

  /** Whether the rows for these after a position come to more than so many bytes. */
  boolean exceeds(List<Audience> audiences, long position, int bytes) {
    long sum = 0;
    for (Audience audience : audiences) {
      for (int size : sizesOf(audience).tailMap(position, false).values()) {
        sum += size;
        if (sum > bytes) {
          return true;
        }
      }
    }
    return false;
  }

  boolean isFull(String subject) {
    return positionsOf(subject).size() >= MAX_PER_SUBJECT;
  }

  void append(Statement statement, Statement.Signed signed, Audience audience) {
    Long rival = rivalOf(statement);
    if (rival != null) {
      drop(rival);
    }
    append(statement.logSubject(), statement.version(), signed, audience);
  }

  void append(Aside aside, Audience audience) {
    append(ASIDE + audience.party(), end + 1, aside.toItem(), audience);
  }

  private void append(String subject, long version, Statement.Signed signed, Audience audience) {
    List<Long> replaced = isPlan(subject) ? List.copyOf(positionsOf(subject).values()) : List.of();
    Row row = new Row(end + 1, subject, version, signed, audience);
    store.put(key(row.position()), Cbor.encodeLarge(row));
    index(row);
    replaced.forEach(this::drop);
  }

  /** Keeps a statement that is not taken here, for the authority that has deposited it. */
  void keepFor(String authority, Statement.Signed signed) {
    Statement statement = signed.read();
    String subject = DEPOSIT + statement.logSubject();
    if (!covers(subject, statement.version())) {
      append(subject, statement.version(), signed, Audience.only(authority));
    }
  }

  /** The statements that a neighbour with the whole directory is sent, in order. */
  List<Statement.Signed> statements() {
    return after(UNSPARED, 0).map(Row::signed).toList();
  }

  /**
   * Begins the statements anew with an authority's, in its order. Those that it lacks follow. None
   * is judged, since its key may be retired by now, and each neighbour judges it in its turn.
   */
  void rebase(List<Statement.Signed> theirs) {
    List<Statement> read = theirs.stream().map(Statement.Signed::read).toList();
    List<String> subjects = read.stream().map(Statement::logSubject).toList();
    Map<ByteBuffer, Row> ours = new LinkedHashMap<>();
    for (Row row : after(UNSPARED, 0).toList()) {
      ours.put(ByteBuffer.wrap(row.signed().statement()), row);
      drop(row.position());
    }
    for (int i = 0; i < theirs.size(); i++) {
      Row had = ours.remove(ByteBuffer.wrap(theirs.get(i).statement()));
      Audience audience = had == null ? Audience.ALL : had.audience();
      append(subjects.get(i), read.get(i).version(), theirs.get(i), audience);
    }
    for (Row row : ours.values()) {
      if (!isPlan(row.subject()) || !covers(row.subject(), row.version())) {
        append(row.subject(), row.version(), row.signed(), row.audience());
      }
    }
  }

  /** Drops the asides for one party, up to and including a position. */
  void dropAsides(String party, long last) {
    List.copyOf(positionsOf(ASIDE + party).headMap(last, true).values()).forEach(this::drop);
  }

  /** The rows for any of these after a position, in order. */
  Stream<Row> after(List<Audience> audiences, long position) {
    return audiences.stream()
        .flatMap(audience -> sizesOf(audience).tailMap(position, false).keySet().stream())
        .sorted()
        .distinct()
        .map(this::row);
  }

  private Row row(long position) {
    return Cbor.decode(requireNonNull(store.get(key(position))), Row.class);
  }

  private void drop(long position) {
    Heading row = requireNonNull(headings.remove(position));
    store.put(END, Cbor.encode(end));
    store.delete(key(position));
    positionsOf(row.subject()).remove(row.version(), position);
    row.audiences().forEach(audience -> sizesOf(audience).remove(position));
  }

  private void index(Row row) {
    byte[] digest = Sha256.of(row.signed().statement());
    headings.put(
        row.position(), new Heading(row.subject(), row.version(), audiencesOf(row), digest));
    positions
        .computeIfAbsent(row.subject(), _ -> new TreeMap<>())
        .put(row.version(), row.position());
    int size = row.signed().statement().length + row.signed().signature().length;
    audiencesOf(row)
        .forEach(it -> sizes.computeIfAbsent(it, _ -> new TreeMap<>()).put(row.position(), size));
    end = Math.max(end, row.position());
  }

  private static List<Audience> audiencesOf(Row row) {
    return row.audience().kind() == Audience.Kind.UNBRIEFED
        ? List.of(row.audience(), Audience.UNBRIEFED)
        : List.of(row.audience());
  }

  private NavigableMap<Long, Long> positionsOf(String subject) {
    return positions.getOrDefault(subject, Collections.emptyNavigableMap());
  }

  private NavigableMap<Long, Integer> sizesOf(Audience audience) {
    return sizes.getOrDefault(audience, Collections.emptyNavigableMap());
  }

  private static boolean isPlan(String subject) {
    return subject.equals(Statement.PLAN) || subject.equals(DEPOSIT + Statement.PLAN);
  }

  private static byte[] key(long position) {
    return new ByteWriter().raw(PREFIX).u64(position).toBytes();
  }
}
