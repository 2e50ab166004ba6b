package interisland.node.convert;

import interisland.base.codec.ByteWriter;
import interisland.base.store.Folders;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.dns.Name;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Times the converter on the sample's Tharsis, padded with the rows of open tickets for as many
 * names. Arguments: a scratch folder, and how many tickets.
 */
final class TicketsStepBenchmark {
  private TicketsStepBenchmark() {}

  public static void main(String[] args) throws IOException {
    Path folder = Files.createTempDirectory(Path.of(args[0]), "convert-");
    try (Converted made = Converted.of("tharsis", folder)) {
      Store store = made.old().store();
      pad(store, Integer.parseInt(args[1]));
      for (Step step : List.of(new TicketsStep(), new RequestsStep())) {
        long began = System.nanoTime();
        step.rewrite(made.old(), new Conversion(store, made.island().state().zones()));
        System.out.printf(
            "%s: %.1f s%n", step.getClass().getSimpleName(), (System.nanoTime() - began) / 1e9);
      }
    } finally {
      Folders.delete(folder);
    }
  }

  /** It leaves out the indexes, which the steps drop unread. */
  private static void pad(Store store, int count) {
    for (int number = 1000; number < 1000 + count; number++) {
      byte[] name = Name.of("item-" + number + ".archive.earth").wire();
      ByteWriter ticket = new ByteWriter().u8(0).varint(1).u8(4).u32(number % 30_000).u8(0);
      store.put(
          Keyspace.TICKET.key(2).u64(number).toBytes(),
          ticket.sized(name).varint(1).u8(0).varint(0).toBytes());
      store.put(
          Keyspace.PARTIAL.key(RequestsStep.OUTSTANDING).text("earth").raw(name).toBytes(),
          new ByteWriter().varint(0).u8(6).u8(1).varint(1).varint(number).toBytes());
    }
  }
}
