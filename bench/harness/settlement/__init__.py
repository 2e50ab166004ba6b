"""A synthetic Internet, its residents' jobs, and the gateways that `residents` plays them at."""
