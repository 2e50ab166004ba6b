package interisland.dtn.directory;

import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.federation.Federation;
import interisland.federation.Party;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The node numbers of removed parties. Such a party may still be running, and sending bundles. */
final class RetiredNumbers {
  private RetiredNumbers() {}

  static void record(Store store, Federation before, Federation after) {
    Set<Long> used = numbers(after);
    before.parties().stream()
        .filter(party -> !used.contains(party.number()))
        .forEach(party -> store.put(key(party.number()), new byte[0]));
  }

  /** The lowest number that is neither in use nor retired. */
  static long firstFree(Store store, Federation federation) {
    Set<Long> used = numbers(federation);
    return LongStream.rangeClosed(1, Party.MAX_NUMBER)
        .filter(number -> !used.contains(number) && store.get(key(number)) == null)
        .findFirst()
        .orElseThrow();
  }

  private static Set<Long> numbers(Federation federation) {
    return federation.parties().stream().map(Party::number).collect(Collectors.toSet());
  }

  private static byte[] key(long number) {
    return Keyspace.DIRECTORY.key(17).u64(number).toBytes();
  }
}
