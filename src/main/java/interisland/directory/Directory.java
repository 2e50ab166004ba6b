package interisland.directory;

import static java.util.Objects.requireNonNull;

import interisland.codec.Cbor;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.health.Refusal;
import interisland.plan.Routes;
import interisland.state.Replica;
import interisland.state.Subject;
import interisland.store.Keyspace;
import interisland.trust.Curves;
import interisland.trust.Keyring;
import interisland.trust.PartyKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The federation as this island knows it, and the island's own keys. It is replicated, so that all
 * nodes route and sign alike. Any thread may read it.
 */
public final class Directory implements Subject<DirectoryCommand> {
  private static final byte[] KEY = Keyspace.DIRECTORY.key(0).toBytes();

  private record Stored(Federation federation, List<String> privateKeys) {}

  private record Known(Stored stored, Map<String, Party> parties, Routes routes, Keyring keyring) {}

  private final Replica replica;
  private final Curves curves;
  private final List<Runnable> listeners = new ArrayList<>();
  private volatile @Nullable Known known;

  public Directory(Replica replica, Curves curves) {
    this.replica = replica;
    this.curves = curves;
  }

  /** Sets the first contents, at a founding. */
  public void found(Federation federation, List<PartyKey> own) {
    change(new Stored(federation, own.stream().map(PartyKey::privateText).toList()));
  }

  /** The listener runs within each command or founding that changes the directory. */
  public void listen(Runnable listener) {
    listeners.add(listener);
  }

  public Federation federation() {
    return known().stored().federation();
  }

  public @Nullable Party party(String name) {
    return known().parties().get(name);
  }

  public Routes routes() {
    return known().routes();
  }

  public Keyring keyring() {
    return known().keyring();
  }

  @Override
  public Keyspace keyspace() {
    return Keyspace.DIRECTORY;
  }

  @Override
  public Class<DirectoryCommand> commands() {
    return DirectoryCommand.class;
  }

  @Override
  public Object apply(DirectoryCommand command) {
    return switch (command) {
      case DirectoryCommand.Replace(Federation federation) -> {
        boolean differs = !federation.equals(federation());
        if (differs) {
          change(new Stored(federation, known().stored().privateKeys()));
        }
        yield differs;
      }
    };
  }

  @Override
  public void reload() {
    known = index(Cbor.decode(requireNonNull(replica.store().get(KEY)), Stored.class));
  }

  private void change(Stored stored) {
    Known next = index(stored);
    Party self = next.parties().get(replica.island());
    if (self == null || self.kind() != Party.Kind.ISLAND) {
      throw new Refusal(Refusal.Reason.INVALID, "the federation has no island " + replica.island());
    }
    if (stored.privateKeys().stream()
        .noneMatch(key -> self.keys().contains(PartyKey.parse(curves, key).publicKey().text()))) {
      throw new Refusal(
          Refusal.Reason.INVALID,
          "the federation lists none of the keys that " + replica.island() + " holds");
    }
    replica.store().put(KEY, Cbor.encode(stored));
    known = next;
    listeners.forEach(Runnable::run);
  }

  private Known index(Stored stored) {
    Map<String, Party> parties = new HashMap<>();
    Map<String, List<String>> publicKeys = new HashMap<>();
    for (Party party : stored.federation().parties()) {
      parties.put(party.name(), party);
      publicKeys.put(party.name(), party.keys());
    }
    List<PartyKey> own =
        stored.privateKeys().stream().map(key -> PartyKey.parse(curves, key)).toList();
    return new Known(
        stored,
        parties,
        new Routes(stored.federation().contacts()),
        new Keyring(replica.island(), own, publicKeys));
  }

  private Known known() {
    return requireNonNull(known, "the directory is not loaded yet");
  }
}
