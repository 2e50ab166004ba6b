package interisland.node.recovery;

import interisland.tools.lab.Release;

class UpgradePairFrom03IT extends UpgradePairIT {
  UpgradePairFrom03IT() {
    super(Release.FORMAT_3);
  }
}
