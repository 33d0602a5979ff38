/* The emulated board has far more of each, so these sizes are what holds the firmware to its targets. */
MEMORY
{
  FLASH : ORIGIN = 0x00000000, LENGTH = 192000
  STACK : ORIGIN = 0x20000000, LENGTH = 19K
  RAM : ORIGIN = 0x20004c00, LENGTH = 44544
}

/* The stack lies below the data, so that it faults if it overflows. */
_stack_end = ORIGIN(STACK);
_stack_start = ORIGIN(STACK) + LENGTH(STACK);
