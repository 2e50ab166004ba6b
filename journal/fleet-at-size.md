# A fleet of 2,000 real sites

## The question

Does a headquarters of three gateways with four cores each meet its targets with 2,000 live sites? One machine cannot say. The sites need about 300 GB, and with a few hundred of them
they take the cores from headquarters. The simulation has all the sites, but work takes no time in it, and it has no disks or sockets.
