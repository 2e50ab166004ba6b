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

  /** What follows the transaction last read: a token, a fault, or with neither the end. */
  private record Ahead(@Nullable JsonToken token, @Nullable JacksonException fault, int line) {
    static Ahead read(JsonParser parser) {
      try {
        return new Ahead(parser.nextToken(), null, parser.currentTokenLocation().getLineNr());
      } catch (JacksonException e) {
        return new Ahead(null, e, parser.currentLocation().getLineNr());
      }
    }

    boolean isEnd() {
      return token == null && fault == null;
    }

    Refusal refusal(String ofToken) {
      return fault == null ? Refusal.invalid(ofToken) : notJson(fault);
    }
  }

  private final InputStream in;
  private final LongConsumer hold;
  private @Nullable JsonParser parser;
  private Ahead ahead = new Ahead(null, null, 1);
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

  /**
   * The next transaction, or null at the end. Anything else throws a refusal. A stray brace can end
   * a transaction early, so none is given before what follows it has been seen.
   */
  @Nullable Transaction next() {
    try {
      if (parser == null) {
        parser = JSON.createParser(ObjectReadContext.empty(), in);
        ahead = Ahead.read(parser);
      }
      if (ahead.isEnd()) {
        return null;
      }
      line = ahead.line();
      if (ahead.token() != JsonToken.START_OBJECT) {
        throw ahead.refusal("expected an object with 'zone', and 'delete' or 'add'");
      }
      Transaction transaction = transaction(parser);
      int last = parser.currentTokenLocation().getLineNr();
      ahead = Ahead.read(parser);
      // Where a transaction has several lines, only the start of another shows that it has ended.
      boolean endsItsLine =
          ahead.line() > last && (last == line || ahead.token() == JsonToken.START_OBJECT);
      if (!endsItsLine && !ahead.isEnd()) {
        throw ahead.refusal("more follows the transaction's closing brace; give one a line");
      }
      return transaction;
    } catch (JacksonException e) {
      throw notJson(e);
    }
  }

  private static Refusal notJson(JacksonException fault) {
    return Refusal.invalid("not valid JSON: " + fault.getOriginalMessage());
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
