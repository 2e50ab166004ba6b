package interisland.node.admin;

import static java.nio.charset.StandardCharsets.US_ASCII;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.serve.http.Call;
import interisland.zone.OldVersions;
import interisland.zone.Zone;
import interisland.zone.file.Base;
import interisland.zone.file.ZoneText;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/** One version of a zone, sent as a zone file at its client's pace. The call's thread owns it. */
record ZoneExport(String head, OldVersions.Reading<List<Rr>> parts) implements AutoCloseable {
  /** One part of a large name, as objects. */
  private static final long HELD_BYTES = 2 << 20;

  static ZoneExport of(Zone zone, boolean hidden) {
    String head =
        (hidden ? ZoneText.HIDDEN_MARK + "\n" : "") + Base.MARK + Base.of(zone) + "\n" + zone.soa();
    return new ZoneExport(head, OldVersions.PROCESS.read(zone, parts(zone)));
  }

  private static Iterator<List<Rr>> parts(Zone zone) {
    Iterator<Name> owners = zone.names().iterator();
    return new Iterator<>() {
      private Iterator<List<Rr>> ofOwner = Collections.emptyIterator();

      @Override
      public boolean hasNext() {
        while (!ofOwner.hasNext() && owners.hasNext()) {
          ofOwner = zone.inParts(owners.next());
        }
        return ofOwner.hasNext();
      }

      @Override
      public List<Rr> next() {
        var _ = hasNext();
        return ofOwner.next();
      }
    };
  }

  void send(Call call) throws IOException {
    call.hold(HELD_BYTES);
    Writer out = new BufferedWriter(new OutputStreamWriter(call.stream("text/dns"), US_ASCII));
    out.write(head + "\n");
    for (var part = parts.next(); part.isPresent(); part = parts.next()) {
      for (Rr record : part.get()) {
        out.write(record + "\n");
      }
    }
    out.flush();
  }

  @Override
  public void close() {
    parts.close();
  }
}
