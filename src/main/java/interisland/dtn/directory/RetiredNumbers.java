package interisland.dtn.directory;

import static interisland.federation.Federation.retiredPrefix;

import interisland.base.codec.ByteReader;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.federation.Federation;
import interisland.federation.Party;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The node numbers of removed parties. Such a party may still be running, and sending bundles. Each
 * has a mark such as {@code retired-5 luna} among the federation's versions, so exports carry it.
 */
final class RetiredNumbers {
  /** Format 5 has a row for each number, which does not say whose it was. */
  private static final byte[] ROWS = Keyspace.DIRECTORY.key(17).toBytes();

  private static final String UNNAMED = "-";

  private RetiredNumbers() {}

  /** Marks the number of a party that these terms remove, or unmarks one that they give back. */
  static void follow(Map<String, Long> versions, Statement.Terms terms, @Nullable Party old) {
    Party party = terms.party();
    if (party != null) {
      versions.remove(retiredPrefix(party.number()) + party.name());
    } else if (old != null) {
      versions.put(retiredPrefix(old.number()) + old.name(), 0L);
    }
  }

  /** Moves the rows of format 5 from the store into the federation. */
  static Federation withRows(Store store, Federation federation) {
    Map<String, Long> marks = rows(store);
    if (marks.isEmpty()) {
      return federation;
    }
    store.deletePrefix(ROWS);
    return federation.withVersions(marks);
  }

  /** Refuses a new entry with a retired number, unless that may be its party's own. */
  static void requireFree(Store store, Federation federation, List<Statement.Body> order) {
    Map<String, List<String>> marks =
        subjects(store, federation)
            .collect(Collectors.groupingBy(it -> it.substring(0, it.indexOf(' ') + 1)));
    for (Statement.Body body : order) {
      if (body instanceof Statement.Terms(_, Party entry) && entry != null) {
        String prefix = retiredPrefix(entry.number());
        boolean returns = body.versionIn(federation) > 0;
        if (federation.party(entry.name()) == null
            && marks.getOrDefault(prefix, List.of()).stream()
                .map(mark -> mark.substring(prefix.length()))
                .anyMatch(
                    owner -> owner.equals(UNNAMED) ? !returns : !owner.equals(entry.name()))) {
          throw new Refusal(
              Refusal.Reason.CONFLICT,
              entry.number()
                  + " was the number of a removed party, and is never given to another. Give "
                  + entry.name()
                  + " a free one, such as "
                  + firstFree(store, federation));
        }
      }
    }
  }

  /** The lowest number that is not in use, retired, or perhaps a forgotten party's. */
  static long firstFree(Store store, Federation federation) {
    Set<String> taken =
        Stream.concat(
                federation.parties().stream().map(party -> retiredPrefix(party.number())),
                subjects(store, federation).map(it -> it.substring(0, it.indexOf(' ') + 1)))
            .collect(Collectors.toSet());
    return LongStream.rangeClosed(ForgottenJoins.firstNumber(store), Party.MAX_NUMBER)
        .filter(number -> !taken.contains(retiredPrefix(number)))
        .findFirst()
        .orElseThrow();
  }

  private static Stream<String> subjects(Store store, Federation federation) {
    return Stream.concat(federation.versions().keySet().stream(), rows(store).keySet().stream());
  }

  private static Map<String, Long> rows(Store store) {
    Map<String, Long> marks = new TreeMap<>();
    store.scanPrefix(
        ROWS,
        (key, _) -> {
          long number = new ByteReader(Arrays.copyOfRange(key, ROWS.length, key.length)).u64();
          marks.put(retiredPrefix(number) + UNNAMED, 0L);
          return true;
        });
    return marks;
  }
}
