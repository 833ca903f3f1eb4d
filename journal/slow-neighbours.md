# Going on without a slow neighbour
