/* A fuel pump with Driftcast inside. It says when a bundle changes, and answers for each card number on its input.
 *
 *   cc pump.c $(pkg-config --cflags --libs driftcast) -o pump
 *   ./pump device.toml enrol    once, when the pump is set up
 *   ./pump device.toml          until its input ends
 */
#include <driftcast.h>
#include <inttypes.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>

static const uint32_t DAY_S = 24 * 60 * 60;

static void log_line(void *file, driftcast_level level, const char *line) {
    fprintf(file, "%s%s\n", level <= DRIFTCAST_LOG_WARNING ? "warning: " : "", line);
}

static int fail(void) {
    fprintf(stderr, "error: %s\n", driftcast_error());
    return 1;
}

/* Returns false if the device has failed. */
static bool take_changes(driftcast *device) {
    driftcast_change change;
    int told;
    while ((told = driftcast_next_change(device, &change)) == 1) {
        if (change.kind == DRIFTCAST_ACTIVE)
            printf("%s is at version %" PRIu64 " in %s\n", change.name, change.version, change.path);
        else
            printf("%s is gone\n", change.name);
    }
    return told == 0;
}

/* Returns false at the end of the input. */
static bool answer_for_card(driftcast *device) {
    char card[256];
    if (!fgets(card, sizeof card, stdin))
        return false;
    card[strcspn(card, "\r\n")] = '\0';
    switch (driftcast_look_up(device, "cards", card, DAY_S, NULL)) {
    case DRIFTCAST_CLEAR:
        printf("%s may fill up\n", card);
        break;
    case DRIFTCAST_LISTED:
        printf("%s is revoked\n", card);
        break;
    default:
        printf("%s must see the cashier: %s\n", card, driftcast_error());
    }
    return true;
}

int main(int argc, char **argv) {
    if (argc == 3 && strcmp(argv[2], "enrol") == 0)
        return driftcast_enrol(argv[1]) == 0 ? 0 : fail();
    if (argc != 2) {
        fprintf(stderr, "usage: pump CONFIG [enrol]\n");
        return 2;
    }
    /* poll() cannot see what stdio has read ahead. */
    setvbuf(stdin, NULL, _IONBF, 0);
    setvbuf(stdout, NULL, _IOLBF, 0);

    driftcast_log_to(log_line, stderr, DRIFTCAST_LOG_INFO);
    driftcast *device = driftcast_open(argv[1]);
    if (!device)
        return fail();
    struct pollfd watched[] = {{.fd = driftcast_fd(device), .events = POLLIN}, {.fd = 0, .events = POLLIN}};
    while (poll(watched, 2, -1) > 0) {
        if (watched[0].revents && !take_changes(device))
            break;
        if (watched[1].revents && !answer_for_card(device))
            break;
    }
    return driftcast_stop(device) == 0 ? 0 : fail();
}
