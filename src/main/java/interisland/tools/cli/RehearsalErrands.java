package interisland.tools.cli;

import interisland.tools.client.ApiClient;
import interisland.tools.lab.Endpoints;
import java.io.IOException;
import java.util.List;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Record;
import org.xbill.DNS.SOARecord;
import org.xbill.DNS.Section;
import org.xbill.DNS.SimpleResolver;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;
import org.xbill.DNS.Update;
import org.xbill.DNS.ZoneTransferException;
import org.xbill.DNS.ZoneTransferIn;
import tools.jackson.databind.JsonNode;

/**
 * One of each other kind of request that clients commonly make, beside {@link RehearsalTraffic}. A
 * gateway would otherwise load and link their code on threads that lookups wait for.
 */
final class RehearsalErrands {
  private static final Name ZONE = Name.fromConstantString("tharsis.");
  private static final Name HOST = Name.fromConstantString("errand.tharsis.");

  private final Endpoints.Node gateway;
  private final ApiClient api;
  private final TSIG key;

  RehearsalErrands(Endpoints lab) {
    gateway = lab.island("tharsis").getFirst();
    api = lab.client("tharsis");
    String[] parts = lab.tsig().split(":", 3);
    key = new TSIG(parts[0], parts[1], parts[2]);
  }

  void run() throws IOException {
    JsonNode missed = api.get("/v1/lookup?name=errand.library.earth&type=A").body();
    var _ = api.get("/v1/lookup?name=errand.earth&type=A&confirm=true");
    var _ = api.get("/v1/lookup?name=home.tharsis&type=A");
    long serial = serial();
    update(false, "10.0.0.1");
    update(true, "10.0.0.2");
    transfer(ZoneTransferIn.newAXFR(ZONE, gateway.dnsAddress(), key));
    transfer(ZoneTransferIn.newIXFR(ZONE, serial, false, gateway.dnsAddress(), key));
    var _ = api.get("/v1/inbox?after=0&wait_s=1");
    var _ = api.get("/v1/tickets/" + missed.path("ticket").asString(""));
  }

  private long serial() throws IOException {
    Message query = Message.newQuery(Record.newRecord(ZONE, Type.SOA, DClass.IN));
    List<Record> answer = resolver(true).send(query).getSection(Section.ANSWER);
    return !answer.isEmpty() && answer.getFirst() instanceof SOARecord soa ? soa.getSerial() : 0;
  }

  private void update(boolean overTcp, String address) throws IOException {
    Update update = new Update(ZONE);
    update.replace(HOST, Type.A, 60, address);
    SimpleResolver resolver = resolver(overTcp);
    resolver.setTSIGKey(key);
    resolver.send(update);
  }

  private SimpleResolver resolver(boolean overTcp) {
    SimpleResolver resolver = new SimpleResolver(gateway.dnsAddress());
    resolver.setTCP(overTcp);
    return resolver;
  }

  private static void transfer(ZoneTransferIn transfer) throws IOException {
    try {
      transfer.run();
    } catch (ZoneTransferException e) {
      throw new IOException(e);
    }
  }
}
