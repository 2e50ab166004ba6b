package interisland.tools.emulator;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import java.util.Objects;

/**
 * One direction's entry in {@code GET /v1/links}.
 *
 * @param via the link's name, which is left out if the two have only one
 * @param bundles the datagrams offered, dropped ones included
 * @param bytes their payload bytes
 * @param spareBytes the part of those that was spare repair
 * @param droppedBy the datagrams dropped, by cause
 * @param open whether the plan has a contact open now
 * @param down whether an operator has taken the link down
 * @param overdue whether datagrams that a skip made due are still being delivered
 */
public record LinkReport(
    String from,
    String to,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) String via,
    long bundles,
    long bytes,
    long spareBytes,
    long dropped,
    Map<String, Long> droppedBy,
    int inFlight,
    boolean open,
    boolean down,
    boolean overdue) {
  public LinkReport {
    via = Objects.requireNonNullElse(via, "");
  }
}
