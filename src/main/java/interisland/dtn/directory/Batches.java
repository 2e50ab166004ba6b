package interisland.dtn.directory;

import com.github.luben.zstd.Zstd;
import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.codec.Compression;
import interisland.base.codec.Sha256;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Cuts a stretch of a statement log into fragments, and keeps arriving fragments until a stretch is
 * whole.
 */
final class Batches {
  static final int MAX_UNPACKED_BYTES = 64 << 20;
  private static final int INBOX = 4;
  private static final int PIECES = 5;

  /**
   * A neighbour's unfinished batches. With more, all are dropped, and it sends them again as one.
   */
  private static final int MAX_WAITING = 1024;

  /** Statements, and the position in the sender's log that they reach. */
  record Batch(long to, List<Statement.Signed> statements) {}

  private record Waiting(long from, long to, int check, int count, int arrived) {}

  private final Store store;

  Batches(Store store) {
    this.store = store;
  }

  static List<Notice.Piece> cut(long from, long to, List<Statement.Signed> statements) {
    ByteWriter plain =
        new ByteWriter(
            statements.stream()
                .flatMap(signed -> Stream.of(signed.statement(), signed.signature()))
                .mapToInt(part -> ByteWriter.varintBytes(part.length) + part.length)
                .sum());
    statements.forEach(signed -> plain.sized(signed.statement()).sized(signed.signature()));
    byte[] packed =
        new ByteWriter()
            .varint(plain.size())
            .raw(Compression.compress(plain.finish(), Zstd.defaultCompressionLevel()))
            .toBytes();
    int count = Math.ceilDiv(packed.length, Notice.PIECE_BYTES);
    int check = new ByteReader(Sha256.of(packed)).u32();
    List<Notice.Piece> fragments = new ArrayList<>();
    for (int at = 0; at < packed.length; at += Notice.PIECE_BYTES) {
      fragments.add(
          new Notice.Piece(
              from,
              to,
              check,
              fragments.size(),
              count,
              Arrays.copyOfRange(packed, at, Math.min(packed.length, at + Notice.PIECE_BYTES))));
    }
    return fragments;
  }

  void keep(String neighbour, Notice.Piece fragment) {
    List<Waiting> all = waiting(neighbour);
    if (all.size() >= MAX_WAITING
        || all.stream().mapToLong(Waiting::arrived).sum() >= 4L * Notice.MAX_FRAGMENTS) {
      forget(neighbour);
    }
    Waiting batch =
        new Waiting(fragment.from(), fragment.to(), fragment.check(), fragment.count(), 0);
    byte[] key = key(PIECES, neighbour, batch).u32(fragment.index()).toBytes();
    if (fragment.index() < fragment.count() && store.get(key) == null) {
      byte[] row = store.get(key(INBOX, neighbour, batch).toBytes());
      int arrived = row == null ? 0 : Cbor.decode(row, Waiting.class).arrived();
      store.put(key, fragment.bytes());
      store.put(
          key(INBOX, neighbour, batch).toBytes(),
          Cbor.encode(
              new Waiting(batch.from(), batch.to(), batch.check(), batch.count(), arrived + 1)));
    }
  }

  /** Takes a whole batch that leaves no gap after this position, and drops what is outdated. */
  Optional<Batch> take(String neighbour, long position) {
    for (Waiting batch : waiting(neighbour)) {
      boolean ready = batch.from() <= position && batch.arrived() == batch.count();
      if (ready || batch.to() < position) {
        ByteWriter packed = new ByteWriter();
        store.scanPrefix(
            key(PIECES, neighbour, batch).toBytes(),
            (_, bytes) -> {
              packed.raw(bytes);
              return true;
            });
        store.deletePrefix(key(PIECES, neighbour, batch).toBytes());
        store.delete(key(INBOX, neighbour, batch).toBytes());
        if (ready) {
          return Optional.of(new Batch(batch.to(), unpack(new ByteReader(packed.toBytes()))));
        }
      }
    }
    return Optional.empty();
  }

  void forget(String neighbour) {
    store.deletePrefix(Keyspace.DIRECTORY.key(INBOX).text(neighbour).toBytes());
    store.deletePrefix(Keyspace.DIRECTORY.key(PIECES).text(neighbour).toBytes());
  }

  private static List<Statement.Signed> unpack(ByteReader packed) {
    int length = packed.count(MAX_UNPACKED_BYTES);
    byte[] bytes = packed.raw(packed.remaining());
    ByteReader in =
        new ByteReader(
            Compression.run(
                "a batch of statements does not decompress", () -> Zstd.decompress(bytes, length)));
    List<Statement.Signed> statements = new ArrayList<>();
    while (in.remaining() > 0) {
      statements.add(new Statement.Signed(in.sized(), in.sized()));
    }
    return statements;
  }

  private List<Waiting> waiting(String neighbour) {
    List<Waiting> all = new ArrayList<>();
    store.scanPrefix(
        Keyspace.DIRECTORY.key(INBOX).text(neighbour).toBytes(),
        (_, row) -> all.add(Cbor.decode(row, Waiting.class)));
    return all;
  }

  private static ByteWriter key(int table, String neighbour, Waiting batch) {
    return Keyspace.DIRECTORY
        .key(table)
        .text(neighbour)
        .u64(batch.from())
        .u64(batch.to())
        .u32(batch.check())
        .u32(batch.count());
  }
}
