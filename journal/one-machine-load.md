# The standard load on one machine
