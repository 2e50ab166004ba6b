package interisland.node;

import interisland.dtn.directory.AddressBook;
import interisland.node.config.Addresses;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Keeps the link's socket told of the directory's addresses and the config's, which go first. The
 * link loop owns it.
 */
final class NeighbourAddresses {
  private final AddressBook book;
  private final Consumer<Map<String, List<InetSocketAddress>>> user;
  private Map<String, List<InetSocketAddress>> configured;
  private Map<String, List<String>> booked = Map.of();

  NeighbourAddresses(
      AddressBook book,
      Map<String, List<InetSocketAddress>> configured,
      Consumer<Map<String, List<InetSocketAddress>>> user) {
    this.book = book;
    this.configured = configured;
    this.user = user;
  }

  void use(Map<String, List<InetSocketAddress>> next) {
    configured = next;
    booked = book.all();
    Map<String, List<InetSocketAddress>> all = new LinkedHashMap<>();
    booked.forEach((party, texts) -> all.put(party, texts.stream().map(Addresses::parse).toList()));
    all.putAll(configured);
    user.accept(all);
  }

  void poll() {
    if (!booked.equals(book.all())) {
      use(configured);
    }
  }
}
