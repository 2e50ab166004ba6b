package interisland.ticket;

/** A ticket is spent only where a second lookup can be expected to give the answer. */
class SpentTicketsTest {
  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");
}
