package interisland.dtn.directory;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.trust.PublicPartyKey;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The ids of the last few keys that each party of the federation has had and no longer lists. */
record RetiredKeys(SortedMap<String, List<Integer>> ids) {
  private static final byte[] KEY = Keyspace.DIRECTORY.key(7).toBytes();
  private static final int MOST_A_PARTY = 8;

  static RetiredKeys load(Store store) {
    byte[] saved = store.get(KEY);
    return saved == null ? new RetiredKeys(new TreeMap<>()) : Cbor.decode(saved, RetiredKeys.class);
  }

  /** Whether the entry lists a key that its party has had, and does not have now. */
  boolean areRevivedBy(Statement.Keys entry, Federation now) {
    Party party = now.party(entry.name());
    List<Integer> retired = ids.getOrDefault(entry.name(), List.of());
    return party != null
        && entry.keys().stream()
            .filter(key -> !party.keys().contains(key))
            .anyMatch(key -> retired.contains(PublicPartyKey.parse(key).id()));
  }

  /** Stores what a change of the federation retires, and forgets the parties that it removes. */
  static void record(Store store, Federation before, Federation after) {
    RetiredKeys old = load(store);
    Map<String, List<String>> listed =
        before.parties().stream().collect(Collectors.toMap(Party::name, Party::keys));
    SortedMap<String, List<Integer>> ids = new TreeMap<>();
    for (Party party : after.parties()) {
      Stream<Integer> gone =
          listed.getOrDefault(party.name(), List.of()).stream()
              .filter(key -> !party.keys().contains(key))
              .map(key -> PublicPartyKey.parse(key).id());
      List<Integer> newestFirst =
          Stream.concat(gone, old.ids.getOrDefault(party.name(), List.of()).stream())
              .limit(MOST_A_PARTY)
              .toList();
      if (!newestFirst.isEmpty()) {
        ids.put(party.name(), newestFirst);
      }
    }
    if (!ids.equals(old.ids)) {
      store.put(KEY, Cbor.encode(new RetiredKeys(ids)));
    }
  }
}
