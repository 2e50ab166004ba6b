package interisland.ticket;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import interisland.base.store.Page;
import interisland.base.store.Store;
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
 * A ticket's ID is one AES block, so it cannot be guessed and needs no index of its own. The block
 * of a requester's first ticket for a question is their fingerprint and the era, which every node
 * can derive alone. That of any other is its {@link #stamp} and its number. The key depends on
 * every secret that the island had used when the ticket was issued, so a node that comes late with
 * an older secret cannot undo a renewal. One loop owns it.
 */
final class TicketIds {
  private static final int BLOCK_BYTES = 16;
  static final int INDEX_BYTES = 14;

  private record Key(byte[] bytes, Cipher encrypt, Cipher decrypt) {
    Key(byte[] bytes) {
      this(bytes, cipher(Cipher.ENCRYPT_MODE, bytes), cipher(Cipher.DECRYPT_MODE, bytes));
    }
  }

  private final Store store;
  private final byte[] founding;
  private final Set<ByteBuffer> secrets = new HashSet<>();
  private final NavigableMap<Long, Key> keysByFirstNumber = new TreeMap<>();
  private final ByteWriter text = new ByteWriter();
  private final MessageDigest digest = Sha256.newDigest();

  TicketIds(Store store, byte[] founding) {
    this.store = store;
    this.founding = founding;
    secrets.add(ByteBuffer.wrap(founding));
    keysByFirstNumber.put(0L, new Key(Sha256.of(founding)));
    Page.walk(
        store,
        TicketTable.RENEWALS.key().toBytes(),
        row -> {
          ByteReader in = new ByteReader(row.value());
          add(in.sized(), in.varint());
        });
  }

  /** A copy for another loop. It is good until the next renewal. */
  TicketIds copy() {
    return new TicketIds(store, founding);
  }

  int secrets() {
    return secrets.size();
  }

  boolean hasUsed(byte[] secret) {
    return secrets.contains(ByteBuffer.wrap(secret));
  }

  /** Unless the secret has been used, makes the IDs from this number on depend on it too. */
  void renew(byte[] secret, long nextNumber) {
    if (!hasUsed(secret)) {
      store.put(
          TicketTable.RENEWALS.key().u32(secrets.size()).toBytes(),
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
    ByteWriter block =
        ticket.isDerived()
            ? new ByteWriter().raw(fingerprint(ticket.application())).u16((int) -ticket.stamp())
            : new ByteWriter().u64(ticket.stamp()).u64(ticket.number());
    return seal(keyOf(ticket.number()), block);
  }

  /**
   * The positive stamp of a ticket whose ID is not derived. A disk that goes back gives out its
   * numbers again, so the stamp ties the ID to the requester and the question.
   */
  long stamp(long epoch, byte[] fingerprint) {
    return (hash(new ByteWriter().u64(epoch).raw(fingerprint).toBytes()) >>> Byte.SIZE) | 1;
  }

  /** The ID of a first ticket in the present era. */
  String derive(byte[] fingerprint, Era era) {
    return seal(
        keyOf(Long.MAX_VALUE),
        new ByteWriter(BLOCK_BYTES).raw(fingerprint).u16((int) era.number()));
  }

  private static String seal(Key key, ByteWriter block) {
    return HexFormat.of().formatHex(key.encrypt.update(block.finish()));
  }

  /** The blocks that the text may stand for, the last under the present key. */
  List<byte[]> open(String id) {
    if (id.length() != 2 * BLOCK_BYTES || !id.chars().allMatch(HexFormat::isHexDigit)) {
      return List.of();
    }
    byte[] block = HexFormat.of().parseHex(id);
    return keysByFirstNumber.values().stream().map(key -> key.decrypt.update(block)).toList();
  }

  /** Whether the text may be the ID of a ticket that is in the journals alone. */
  boolean mayBeOf(Era era, String id) {
    List<byte[]> blocks = open(id);
    return !blocks.isEmpty()
        && derive(Arrays.copyOf(blocks.getLast(), INDEX_BYTES), era).equalsIgnoreCase(id);
  }

  /**
   * Stands for a requester and a question, across renewals. It is keyed, so that no host can search
   * for a collision, and too long to be matched with a given one even by those who have the key.
   */
  byte[] fingerprint(TicketRequest application) {
    text.clear();
    application.question().write(text.raw(founding).sized(application.inbox()));
    digest.update(text.array(), 0, text.size());
    return Arrays.copyOf(digest.digest(), INDEX_BYTES);
  }

  /** A hash for an index. It is keyed, so that no host can fill one bucket with its names. */
  long hash(byte[] bytes) {
    digest.update(founding);
    return ByteBuffer.wrap(digest.digest(bytes)).getLong();
  }

  @SuppressWarnings("InsecureCryptoUsage") // each message is one block, which stands for one ticket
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
