package interisland.serve.http;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.origin.update.Transaction;
import interisland.origin.update.Updater;
import interisland.zone.file.RecordText;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;

/** Reads transactions from JSON Lines as they arrive, holding one at a time. One thread owns it. */
final class TransactionLines {

  /** Room for the largest record, with every byte escaped. */
  static final int MAX_RECORD_CHARACTERS = 300_000;

  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxStringLength(MAX_RECORD_CHARACTERS)
                  .maxDocumentLength(-1)
                  .maxTokenCount(-1)
                  .build())
          .build();

  /** The heap that a record takes while it is saved: as objects, in a command and in the log. */
  private static final int HELD_AN_EDIT = 256;

  private static final int HELD_A_BYTE = 4;

  private final InputStream in;
  private final LongConsumer hold;
  private @Nullable JsonParser parser;
  private int line = 1;
  private long edits;
  private long bytes;

  /** The consumer is told the heap that each record will take, and may refuse it. */
  TransactionLines(InputStream in, LongConsumer hold) {
    this.hold = hold;
    this.in = in;
  }

  /** The line of the transaction last read, or of the fault. */
  int line() {
    return line;
  }

  /** The size of the names and data of the transaction last read. */
  long bytes() {
    return bytes;
  }

  /** The next transaction, or null at the end. Anything else throws a refusal. */
  @Nullable Transaction next() {
    boolean begun = false;
    try {
      if (parser == null) {
        parser = JSON.createParser(ObjectReadContext.empty(), in);
      }
      JsonToken first = parser.nextToken();
      if (first == null) {
        return null;
      }
      begun = true;
      line = parser.currentTokenLocation().getLineNr();
      if (first != JsonToken.START_OBJECT) {
        throw Refusal.invalid("expected an object with 'zone', and 'delete' or 'add'");
      }
      return transaction(parser);
    } catch (JacksonException e) {
      if (!begun && parser != null) {
        line = parser.currentLocation().getLineNr();
      }
      throw Refusal.invalid("not valid JSON: " + e.getOriginalMessage());
    }
  }

  private Transaction transaction(JsonParser parser) {
    hold.accept(HELD_AN_EDIT);
    edits = 0;
    bytes = 0;
    Name zone = null;
    List<Rr> deletes = List.of();
    List<Rr> adds = List.of();
    Set<String> seen = new HashSet<>();
    for (String field = parser.nextName(); field != null; field = parser.nextName()) {
      if (!seen.add(field)) {
        throw Refusal.invalid("'" + field + "' is given twice");
      }
      switch (field) {
        case "zone" -> {
          if (parser.nextToken() != JsonToken.VALUE_STRING) {
            throw Refusal.invalid("'zone' must be a name in quotes");
          }
          zone = Name.of(parser.getString());
        }
        case "delete" -> deletes = records(parser, field);
        case "add" -> adds = records(parser, field);
        default -> throw Refusal.invalid("unknown field '" + field + "': use zone, delete and add");
      }
    }
    if (zone == null) {
      throw Refusal.invalid("'zone' is missing");
    }
    return new Transaction(zone, deletes, adds);
  }

  private List<Rr> records(JsonParser parser, String field) {
    List<Rr> records = new ArrayList<>();
    JsonToken token = parser.nextToken();
    if (token == JsonToken.VALUE_NULL) {
      return records;
    }
    if (token == JsonToken.START_ARRAY) {
      while ((token = parser.nextToken()) == JsonToken.VALUE_STRING) {
        Rr record = RecordText.parse(parser.getString());
        int size = record.owner().length() + record.data().length;
        bytes += size;
        Updater.requireRoom(++edits, bytes);
        hold.accept(HELD_AN_EDIT + (long) HELD_A_BYTE * size);
        records.add(record);
      }
    }
    if (token != JsonToken.END_ARRAY) {
      throw Refusal.invalid("'" + field + "' must be a list of records, each in quotes");
    }
    return records;
  }
}
