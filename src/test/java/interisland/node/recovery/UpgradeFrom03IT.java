package interisland.node.recovery;

import interisland.tools.lab.Release;

class UpgradeFrom03IT extends UpgradeIT {
  UpgradeFrom03IT() {
    super(Release.FORMAT_3);
  }
}
