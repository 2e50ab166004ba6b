package interisland.dns.access;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Who may do what on this node. Any thread may use it. */
public final class Access {
  /** Loopback, private, shared and link-local addresses: who may look up unless configured. */
  public static final List<Network> PRIVATE_NETWORKS =
      Stream.of(
              "127.0.0.0/8",
              "10.0.0.0/8",
              "172.16.0.0/12",
              "192.168.0.0/16",
              "100.64.0.0/10",
              "169.254.0.0/16",
              "::1",
              "fc00::/7",
              "fe80::/10")
          .map(Network::of)
          .toList();

  private volatile List<Token> tokens;
  private volatile Map<Name, TsigKey> keys;
  private volatile Network[] lookupNetworks;

  public Access(List<Token> tokens, List<TsigKey> keys, List<Network> lookupNetworks) {
    this.tokens = List.copyOf(tokens);
    this.lookupNetworks = lookupNetworks.toArray(Network[]::new);
    Set<String> secrets = new HashSet<>();
    for (Token token : tokens) {
      if (!secrets.add(token.secret())) {
        throw new Refusal(Refusal.Reason.INVALID, token + " has the same secret as another");
      }
    }
    Map<Name, TsigKey> byName = new LinkedHashMap<>();
    this.keys = byName;
    for (TsigKey key : keys) {
      if (byName.put(key.name(), key) != null) {
        throw new Refusal(Refusal.Reason.INVALID, key + " is given twice");
      }
    }
  }

  /** Takes on another's tokens, keys and networks, as when a config is read again. */
  public void use(Access next) {
    tokens = next.tokens;
    keys = next.keys;
    lookupNetworks = next.lookupNetworks;
  }

  /** Takes away each token, key and right that these lack, and adds none. */
  public void revokeAllBut(List<Token> keptTokens, List<TsigKey> keptKeys) {
    List<Token> narrowedTokens = new ArrayList<>();
    for (Token old : tokens) {
      keptTokens.stream()
          .filter(kept -> kept.secret().equals(old.secret()))
          .findFirst()
          .map(kept -> new Token(old.secret(), old.grant().sharedWith(kept.grant())))
          .ifPresent(narrowedTokens::add);
    }
    Map<Name, TsigKey> narrowedKeys = new LinkedHashMap<>();
    for (TsigKey kept : keptKeys) {
      TsigKey old = keys.get(kept.name());
      if (old != null
          && old.algorithm().equals(kept.algorithm())
          && Arrays.equals(old.secret(), kept.secret())) {
        Grant shared = old.grant().sharedWith(kept.grant());
        narrowedKeys.putIfAbsent(
            old.name(), new TsigKey(old.name(), old.algorithm(), old.secret(), shared));
      }
    }
    tokens = narrowedTokens;
    keys = narrowedKeys;
  }

  /** The grant of a bearer token. The time taken tells nothing about the true secrets. */
  public Optional<Grant> token(String presented) {
    byte[] bytes = presented.getBytes(StandardCharsets.UTF_8);
    Grant found = null;
    for (Token token : tokens) {
      if (MessageDigest.isEqual(bytes, token.secret().getBytes(StandardCharsets.UTF_8))) {
        found = token.grant();
      }
    }
    return Optional.ofNullable(found);
  }

  public Optional<TsigKey> key(Name name) {
    return Optional.ofNullable(keys.get(name));
  }

  public boolean mayLookUp(InetAddress client) {
    return mayLookUp(Network.high(client), Network.low(client));
  }

  /**
   * Whether a client may look up names, by the halves of an IPv6 or {@link Network#mapped} address.
   * It allocates nothing.
   */
  public boolean mayLookUp(long high, long low) {
    for (Network network : lookupNetworks) {
      if (network.contains(high, low)) {
        return true;
      }
    }
    return false;
  }
}
