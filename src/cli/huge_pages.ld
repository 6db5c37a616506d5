/* Pads the code to a whole number of huge pages. The hot functions, tcmalloc and the PLT are at its
   end, which MapExecutableWithHugePages would otherwise leave on small pages. */
OVERWRITE_SECTIONS { .plt : { *(.plt) . = ALIGN(0x200000); } }
