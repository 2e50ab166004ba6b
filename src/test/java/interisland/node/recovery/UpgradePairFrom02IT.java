package interisland.node.recovery;

import interisland.tools.lab.Release;

class UpgradePairFrom02IT extends UpgradePairIT {
  UpgradePairFrom02IT() {
    super(Release.FORMAT_2);
  }
}
