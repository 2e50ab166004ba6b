package interisland.dtn.link.custody;

/**
 * Consecutive packets of one lane that left as consecutive symbols of one session.
 *
 * @param sequence the first one's number in the session
 * @param index the first one's number in the lane
 * @param sentAt the mission time at which the last one left
 */
public record Flight(
    String neighbour,
    int session,
    long sequence,
    CustodyQueue lane,
    long index,
    int count,
    long sentAt) {
  public long end() {
    return sequence + count;
  }

  public long indexOf(long symbol) {
    return index + symbol - sequence;
  }

  public Flight sentBy(long time) {
    return new Flight(neighbour, session, sequence, lane, index, count, Math.min(sentAt, time));
  }

  public Flight later(long ms) {
    return new Flight(neighbour, session, sequence, lane, index, count, sentAt + ms);
  }

  public Flight extended(long now) {
    return new Flight(neighbour, session, sequence, lane, index, count + 1, now);
  }
}
