package interisland.federation.trust;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Our private keys and every party's public keys. Immutable; any thread may use it.
 *
 * <p>A party lists several keys, oldest first, while it rotates. Any listed key is accepted. We
 * speak with our <em>oldest</em> listed key, which everyone already knows, and to the other party's
 * <em>newest</em>, which it has announced and so holds. A rotation is therefore: list the new key;
 * wait, for weeks if need be, until all have heard; switch to the new one; and later unlist the
 * old. A private key that is no longer listed still opens what was sealed to it. A party that has
 * lost its state may know only one of our listed keys, and is spoken to in that {@link #voices
 * voice}.
 */
public final class Keyring {
  private static final int ID_BYTES = 2;
  public static final int SIGNATURE_BYTES = ID_BYTES + Curves.SIGNATURE_BYTES;
  public static final int SEAL_OVERHEAD_BYTES = 2 * ID_BYTES + PairKey.SIV_BYTES;
  public static final int MAC_BYTES = 2 * ID_BYTES + PairKey.TAG_BYTES;

  private static final byte[] CHAIN_CONTEXT = {'k', 1};

  private record Pair(PartyKey ours, String party, PublicPartyKey theirs, boolean outward) {}

  private final String self;
  private final List<PartyKey> privateKeys;
  private final PartyKey speaking;
  private final Map<String, List<Integer>> retired;
  private final Map<String, List<PublicPartyKey>> publicKeys;
  private final Map<Pair, Optional<PairKey>> pairs;
  private final Map<String, Optional<PairKey>> outward = new ConcurrentHashMap<>();
  private final List<Keyring> voices;

  /**
   * Makes a party's keyring.
   *
   * @param privateKeys at least one
   * @param publicKeys each party's keys in text form, oldest first, ours among them
   */
  public Keyring(String self, List<PartyKey> privateKeys, Map<String, List<String>> publicKeys) {
    this(self, privateKeys, publicKeys, false, Map.of());
  }

  /**
   * A party that has switched speaks with its newest key, which all have confirmed.
   *
   * @param retired for each party, the ids of keys that it once listed
   */
  public Keyring(
      String self,
      List<PartyKey> privateKeys,
      Map<String, List<String>> publicKeys,
      boolean switched,
      Map<String, List<Integer>> retired) {
    this.retired = Map.copyOf(retired);
    this.self = self;
    this.privateKeys = List.copyOf(privateKeys);
    this.publicKeys = new HashMap<>();
    this.pairs = new ConcurrentHashMap<>();
    publicKeys.forEach(
        (party, keys) ->
            this.publicKeys.put(party, keys.stream().map(PublicPartyKey::parse).toList()));
    List<PartyKey> usable =
        keysOf(self).stream()
            .flatMap(listed -> privateKeys.stream().filter(key -> key.publicKey().equals(listed)))
            .distinct()
            .toList();
    this.speaking =
        (switched ? usable.reversed() : usable)
            .stream().findFirst().orElseGet(privateKeys::getFirst);
    this.voices =
        usable.size() < 2
            ? List.of(this)
            : usable.stream()
                .map(key -> key.equals(speaking) ? this : new Keyring(this, key))
                .toList();
  }

  private Keyring(Keyring usual, PartyKey speaking) {
    this.self = usual.self;
    this.privateKeys = usual.privateKeys;
    this.retired = usual.retired;
    this.publicKeys = usual.publicKeys;
    this.pairs = usual.pairs;
    this.speaking = speaking;
    this.voices = List.of(this);
  }

  /** Saves agreeing again on a key with each party. It changes no result. */
  public void reuseAgreements(Keyring earlier) {
    earlier.pairs.forEach(
        (pair, key) -> {
          if (privateKeys.contains(pair.ours) && keysOf(pair.party).contains(pair.theirs)) {
            pairs.put(pair, key);
          }
        });
  }

  /**
   * A keyring for each of our keys that is listed and held, oldest first, which speaks with that
   * key. This one is among them. A retired key has none.
   */
  public List<Keyring> voices() {
    return voices;
  }

  /** The voice of the key that a seal or MAC for us names, or else this one. */
  public Keyring answering(byte[] sealOrMac) {
    if (voices.size() == 1 || sealOrMac.length < 2 * ID_BYTES) {
      return this;
    }
    int ourId = new ByteReader(sealOrMac).u32() & 0xffff;
    return speaking.publicKey().id() == ourId
        ? this
        : voices.stream()
            .filter(voice -> voice.speaking.publicKey().id() == ourId)
            .findFirst()
            .orElse(this);
  }

  public String self() {
    return self;
  }

  /** Whether we can seal to that party, and tag datagrams for it. */
  public boolean knows(String party) {
    return outward(party).isPresent();
  }

  /** A signature that holds only for us and this purpose. The same input gives the same bytes. */
  public byte[] sign(String purpose, byte[] message) {
    byte[] signature = speaking.sign(statement(self, purpose, message));
    return new ByteWriter().u16(speaking.publicKey().id()).raw(signature).toBytes();
  }

  public boolean verify(String party, String purpose, byte[] message, byte[] signature) {
    if (signature.length != SIGNATURE_BYTES) {
      return false;
    }
    var reader = new ByteReader(signature);
    int id = reader.u16();
    byte[] raw = reader.raw(Curves.SIGNATURE_BYTES);
    byte[] heading = statement(party, purpose, new byte[0]);
    return keysOf(party).stream()
        .anyMatch(
            key ->
                key.id() == id
                    && speaking.curves().verify(key.verifyingKey(), heading, message, raw));
  }

  /**
   * Encrypts for a party that we {@link #knows know}. The context is authenticated but not sent.
   * The same input gives the same bytes for as long as {@link #keyIds} stays the same.
   */
  public byte[] seal(String to, byte[] context, byte[] plain) {
    var out = new ByteWriter().u32(keyIds(to));
    requireOutward(to).seal(context, plain, out);
    return out.toBytes();
  }

  /** Empty unless that party sealed exactly this, to us, in this context, with a listed key. */
  public Optional<byte[]> open(String from, byte[] context, byte[] sealed) {
    if (sealed.length >= SEAL_OVERHEAD_BYTES) {
      for (PairKey key : inward(from, sealed)) {
        Optional<byte[]> plain = key.open(context, sealed, 2 * ID_BYTES);
        if (plain.isPresent()) {
          return plain;
        }
      }
    }
    return Optional.empty();
  }

  /** Whether a seal from that party claims a key, theirs or ours, that is no longer listed. */
  public boolean namesRetiredKey(String from, byte[] sealed) {
    if (sealed.length < SEAL_OVERHEAD_BYTES) {
      return false;
    }
    var reader = new ByteReader(sealed);
    int theirId = reader.u16();
    int ourId = reader.u16();
    return retired.getOrDefault(from, List.of()).contains(theirId)
        || retired.getOrDefault(self, List.of()).contains(ourId);
  }

  /**
   * Encrypts a text for whoever is given its chain. The key follows from our private key, the
   * occasion and the text, so the same input gives the same bytes, and no key serves two texts.
   */
  public Chain.Encrypted encrypt(byte[] occasion, List<byte[]> fragments) {
    ByteWriter text = new ByteWriter().sized(occasion);
    fragments.forEach(text::sized);
    PairKey own = pair(speaking, self, speaking.publicKey(), true).orElseThrow();
    return Chain.of(own.derive(CHAIN_CONTEXT, text.toBytes()), fragments);
  }

  /** A short tag on one datagram for a neighbour that we {@link #knows know}. */
  public byte[] mac(String to, byte[] data, int offset, int length) {
    byte[] tag = requireOutward(to).tag(data, offset, length);
    return new ByteWriter().u32(keyIds(to)).raw(tag).toBytes();
  }

  public boolean checkMac(String from, byte[] data, int offset, int length, byte[] mac) {
    if (mac.length == MAC_BYTES) {
      byte[] tag = Arrays.copyOfRange(mac, 2 * ID_BYTES, MAC_BYTES);
      for (PairKey key : inward(from, mac)) {
        if (MessageDigest.isEqual(tag, key.tag(data, offset, length))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether a MAC from that party claims two keys with which we can check it. */
  public boolean namesListedKeys(String from, byte[] mac) {
    return mac.length == MAC_BYTES && !inward(from, mac).isEmpty();
  }

  /** Names the two keys now used towards that party: the first four bytes of a seal or a MAC. */
  public int keyIds(String to) {
    List<PublicPartyKey> theirs = keysOf(to);
    return speaking.publicKey().id() << Short.SIZE | (theirs.isEmpty() ? 0 : theirs.getLast().id());
  }

  private List<PublicPartyKey> keysOf(String party) {
    return publicKeys.getOrDefault(party, List.of());
  }

  private PairKey requireOutward(String to) {
    return outward(to).orElseThrow(() -> new IllegalStateException("no usable key for " + to));
  }

  private Optional<PairKey> outward(String to) {
    List<PublicPartyKey> theirs = keysOf(to);
    return theirs.isEmpty()
        ? Optional.empty()
        : outward.computeIfAbsent(to, _ -> pair(speaking, to, theirs.getLast(), true));
  }

  private List<PairKey> inward(String from, byte[] startingWithIds) {
    var reader = new ByteReader(startingWithIds);
    int theirId = reader.u16();
    int ourId = reader.u16();
    List<PairKey> candidates = new ArrayList<>(1);
    for (PublicPartyKey theirs : keysOf(from)) {
      for (PartyKey ours : privateKeys) {
        if (theirs.id() == theirId && ours.publicKey().id() == ourId) {
          pair(ours, from, theirs, false).ifPresent(candidates::add);
        }
      }
    }
    return candidates;
  }

  private Optional<PairKey> pair(
      PartyKey ours, String party, PublicPartyKey theirs, boolean outward) {
    return pairs.computeIfAbsent(new Pair(ours, party, theirs, outward), this::derive);
  }

  private Optional<PairKey> derive(Pair pair) {
    byte[] us = new ByteWriter().text(self).raw(pair.ours.publicKey().bytes()).toBytes();
    byte[] them = new ByteWriter().text(pair.party).raw(pair.theirs.bytes()).toBytes();
    byte[] direction = pair.outward ? Sha256.of(us, them) : Sha256.of(them, us);
    return pair.ours.agree(pair.theirs).map(secret -> new PairKey(secret, direction));
  }

  private static byte[] statement(String party, String purpose, byte[] message) {
    return new ByteWriter().text("interisland 1").text(party).text(purpose).raw(message).finish();
  }
}
