"""Known bugs of reads."""
