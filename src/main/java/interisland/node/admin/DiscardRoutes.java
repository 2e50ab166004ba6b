package interisland.node.admin;

import static java.nio.charset.StandardCharsets.US_ASCII;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.access.Right;
import interisland.replication.feed.model.Discards;
import interisland.replication.feed.model.FeedCommand;
import interisland.serve.http.Call;
import interisland.serve.http.RouteGroup;
import interisland.serve.http.Router;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.time.Instant;
import java.util.Map;
import org.xbill.DNS.Type;

/** Listing, exporting and removing the {@link Discards}. */
record DiscardRoutes(Orders orders, Discards discards) implements RouteGroup {
  private record Listed(
      String id, String origin, Name zone, long serial, long names, boolean whole, String keptAt) {
    Listed(Discards.Discard kept) {
      this(
          kept.id(),
          kept.origin(),
          kept.zone(),
          kept.serial(),
          kept.names(),
          kept.whole(),
          Instant.ofEpochMilli(kept.keptAt()).toString());
    }
  }

  @Override
  public void addTo(Router router) {
    router.get("/v1/admin/discarded", this::list);
    router.get("/v1/admin/discarded/export", this::export, "id");
    router.post("/v1/admin/discarded/remove", this::remove, "id");
  }

  private void list(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    call.json(
        200, Map.of("discarded", orders.read(discards::all).stream().map(Listed::new).toList()));
  }

  private void export(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    String id = call.required("id");
    Discards.Discard discard = orders.read(() -> discards.require(id));
    Writer out = new BufferedWriter(new OutputStreamWriter(call.stream("text/dns"), US_ASCII));
    for (int index = 0; index < discard.parts(); index++) {
      for (Rr record : discards.part(id, index)) {
        out.write((discard.whole() ? record.toString() : lineOfPartial(record)) + "\n");
      }
    }
    out.flush();
  }

  /** The SOA is only a comment. Loading the file as a zone would delete all the other names. */
  private static String lineOfPartial(Rr record) {
    return switch (record.type()) {
      case Type.SOA -> "; some names of " + record;
      case Discards.ABSENT -> "; absent: " + record.owner();
      default -> record.toString();
    };
  }

  private void remove(Call call) throws IOException {
    call.grant().require(Right.ADMIN);
    call.json(
        200, Map.of("changed", orders.give(new FeedCommand.RemoveDiscard(call.required("id")))));
  }
}
