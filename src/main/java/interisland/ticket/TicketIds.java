package interisland.ticket;

import static java.util.Objects.requireNonNull;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.codec.Sha256;
import interisland.store.Page;
import interisland.store.Store;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/**
 * A ticket's ID is its epoch and number as one AES block. So IDs need no index and cannot be
 * guessed, and an island that is restored never repeats one. The key depends on every secret that
 * the island had used when the ticket was issued, so a node that comes late with an older secret
 * cannot undo a renewal. The state loop owns it.
 */
final class TicketIds {
  private static final int BLOCK_BYTES = 16;
  private static final int INDEX_BYTES = 14;

  /** What an ID decrypts to. Any block does, so only a stored ticket proves it real. */
  record Claimed(long epoch, long number) {}

  private record Key(byte[] bytes, Cipher encrypt, Cipher decrypt) {
    Key(byte[] bytes) {
      this(bytes, cipher(Cipher.ENCRYPT_MODE, bytes), cipher(Cipher.DECRYPT_MODE, bytes));
    }
  }

  private final Store store;
  private final byte[] founding;
  private final Set<ByteBuffer> secrets = new HashSet<>();
  private final NavigableMap<Long, Key> keysByFirstNumber = new TreeMap<>();
  private final MessageDigest digest = Sha256.newDigest();

  TicketIds(Store store, byte[] founding) {
    this.store = store;
    this.founding = founding;
    secrets.add(ByteBuffer.wrap(founding));
    keysByFirstNumber.put(0L, new Key(Sha256.of(founding)));
    Page.walk(
        store,
        Table.RENEWALS.key().toBytes(),
        row -> {
          ByteReader in = new ByteReader(row.value());
          add(in.sized(), in.varint());
        });
  }

  boolean hasUsed(byte[] secret) {
    return secrets.contains(ByteBuffer.wrap(secret));
  }

  /** Unless it has been used, makes the IDs from this number on depend on the secret too. */
  void renew(byte[] secret, long nextNumber) {
    if (!hasUsed(secret)) {
      store.put(
          Table.RENEWALS.key().u32(secrets.size()).toBytes(),
          new ByteWriter().sized(secret).varint(nextNumber).toBytes());
      add(secret, nextNumber);
    }
  }

  private void add(byte[] secret, long firstNumber) {
    secrets.add(ByteBuffer.wrap(secret));
    keysByFirstNumber.put(firstNumber, new Key(Sha256.of(keyOf(firstNumber).bytes, secret)));
  }

  private Key keyOf(long number) {
    return requireNonNull(keysByFirstNumber.floorEntry(number)).getValue();
  }

  String id(Ticket ticket) {
    byte[] block = new ByteWriter().u64(ticket.epoch()).u64(ticket.number()).toBytes();
    return HexFormat.of().formatHex(keyOf(ticket.number()).encrypt.update(block));
  }

  /** What the text may stand for. No key opens the number of a ticket that has another. */
  List<Claimed> open(String id) {
    if (id.length() != 2 * BLOCK_BYTES || !id.chars().allMatch(HexFormat::isHexDigit)) {
      return List.of();
    }
    byte[] block = HexFormat.of().parseHex(id);
    return keysByFirstNumber.entrySet().stream()
        .<Claimed>mapMulti(
            (key, claims) -> {
              ByteReader in = new ByteReader(key.getValue().decrypt.update(block));
              Claimed claimed = new Claimed(in.u64(), in.u64());
              if (key.getKey().equals(keysByFirstNumber.floorKey(claimed.number))) {
                claims.accept(claimed);
              }
            })
        .toList();
  }

  /**
   * Stands for a requester and a question, across renewals. It is keyed, so that no host can search
   * for a collision, and too long to be matched with a given one even by those who have the key.
   */
  byte[] fingerprint(Application application) {
    ByteWriter text = new ByteWriter().raw(founding).sized(application.inbox());
    return Arrays.copyOf(
        digest.digest(application.question().write(text, null).toBytes()), INDEX_BYTES);
  }

  @SuppressWarnings("InsecureCryptoUsage") // each message is one block, and no block repeats
  private static Cipher cipher(int mode, byte[] key) {
    try {
      Cipher cipher = Cipher.getInstance("AES/ECB/NoPadding");
      cipher.init(mode, new SecretKeySpec(key, "AES"));
      return cipher;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
