"""Byte units."""

KIB = 1 << 10
MIB = 1 << 20
