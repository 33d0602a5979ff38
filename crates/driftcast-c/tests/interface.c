/* Tests the library as a host sees it. .ci/library-job.sh builds it as C++ too, and runs it in a directory that has:
 *   trust.json
 *   first.parcel    the bundle "rules", and the list "cards" with the id "stolen"
 *   second.parcel   "rules" is retired
 *   foreign.parcel  from another fleet
 */
#ifndef _GNU_SOURCE
#define _GNU_SOURCE
#endif
#include <dirent.h>
#include <driftcast.h>
#include <math.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#define CHECK(condition)                                                                                               \
    ((condition) ? (void)0                                                                                             \
                 : (fprintf(stderr, "line %d: %s; the last error is: %s\n", __LINE__, #condition, driftcast_error()),  \
                    exit(1)))
#define FAILS(condition, reason) CHECK((condition) && strstr(driftcast_error(), reason))

#define SETTINGS "data = 'box'\ntrust = 'trust.json'\nmemory-mb = 64\n"
#define LINKS "link = ['udp://127.0.0.1:7100', 'unix://modem.sock']\n"
static const int PATIENCE_MS = 300 * 1000;

/* The host may have its own copy of a library that Driftcast uses. */
#ifdef __cplusplus
extern "C"
#endif
    void *ZSTD_createDCtx(void) {
    abort();
}

static const char *file_with(const char *name, const char *text) {
    FILE *file = fopen(name, "w");
    CHECK(file && fputs(text, file) >= 0 && fclose(file) == 0);
    return name;
}

static int entries_in(const char *path) {
    DIR *dir = opendir(path);
    int count = 0;
    while (readdir(dir))
        count++;
    closedir(dir);
    return count;
}

/* What a library could change for the whole process. */
struct process {
    void (*handlers[NSIG])(int);
    int is_blocked[NSIG];
    rlim_t files;
    mode_t umask;
};

static void look_at(struct process *process) {
    struct sigaction action;
    struct rlimit files;
    sigset_t blocked;
    memset(process, 0, sizeof *process);
    pthread_sigmask(SIG_BLOCK, NULL, &blocked);
    for (int signal = 1; signal < NSIG; signal++) {
        if (sigaction(signal, NULL, &action) == 0)
            process->handlers[signal] = action.sa_handler;
        process->is_blocked[signal] = sigismember(&blocked, signal);
    }
    getrlimit(RLIMIT_NOFILE, &files);
    process->files = files.rlim_cur;
    umask(process->umask = umask(0));
}

static int activations_logged;

static void count_activations(void *count, driftcast_level level, const char *line) {
    if (level == DRIFTCAST_LOG_INFO && strstr(line, "rules: version") && strstr(line, "is active"))
        __atomic_add_fetch((int *)count, 1, __ATOMIC_SEQ_CST);
}

static driftcast_change await_change(driftcast *device, const char *name, driftcast_change_kind kind) {
    struct pollfd watched = {driftcast_fd(device), POLLIN, 0};
    driftcast_change change;
    int told;
    do
        CHECK(poll(&watched, 1, PATIENCE_MS) == 1 && (told = driftcast_next_change(device, &change)) >= 0);
    while (told == 0 || strcmp(change.name, name) != 0 || change.kind != kind);
    return change;
}

static void *look_up_many(void *device) {
    for (int round = 0; round < 200; round++) {
        CHECK(driftcast_look_up((driftcast *)device, "cards", "stolen", 0, NULL) == DRIFTCAST_LISTED);
        CHECK(driftcast_look_up((driftcast *)device, "cards", "good", 0, NULL) == DRIFTCAST_CLEAR);
    }
    return NULL;
}

static void bad_configs_are_refused_by_name(void) {
    FAILS(!driftcast_open(NULL), "config_file is NULL");
    FAILS(!driftcast_open("missing.toml"), "missing.toml");
    FAILS(!driftcast_open("first.parcel"), "first.parcel");
    FAILS(!driftcast_open(file_with("bad.toml", "trust = 'trust.json'")), "DATA");
    FAILS(!driftcast_open(file_with("bad.toml", SETTINGS "lnik = 'x'")), "line 4, `lnik`");
    FAILS(!driftcast_open(file_with("bad.toml", SETTINGS "link = 'udp://nowhere'")), "nowhere");
    FAILS(!driftcast_open(file_with("bad.toml", SETTINGS "api = 7401\nhook = 'rules=true'")), "can use api, hook");
    FAILS(driftcast_enrol(file_with("bad.toml", SETTINGS "check = 'rules=false'")) == -1, "can use check");
    CHECK(access("box", F_OK) != 0);
}

static void null_is_an_error(driftcast *device) {
    driftcast_change change;
    FAILS(driftcast_fd(NULL) == -1 && !driftcast_status(NULL) && driftcast_health(NULL, 0) == -1, "device is NULL");
    FAILS(driftcast_next_change(NULL, &change) == -1, "device is NULL");
    FAILS(driftcast_next_change(device, NULL) == -1, "change is NULL");
    FAILS(driftcast_import(device, NULL) == -1, "parcel_file is NULL");
    FAILS(driftcast_look_up(NULL, "cards", "good", 0, NULL) == DRIFTCAST_CANNOT_TELL, "device is NULL");
    FAILS(driftcast_look_up(device, "cards", NULL, 0, NULL) == DRIFTCAST_CANNOT_TELL, "id is NULL");
    CHECK(driftcast_stop(NULL) == 0);
    driftcast_free(NULL);
}

static void a_new_device_vouches_for_nothing(driftcast *device) {
    struct pollfd watched = {driftcast_fd(device), POLLIN, 0};
    driftcast_change change;
    driftcast_answer answer;
    CHECK(poll(&watched, 1, 0) == 0 && driftcast_next_change(device, &change) == 0);
    CHECK(driftcast_look_up(device, "cards", "good", 0, &answer) == DRIFTCAST_CANNOT_TELL);
    CHECK(answer.version == 0 && isinf(answer.confirmed_age_s));
    FAILS(driftcast_health(device, 0) == -1, "no bundle is active");
    FAILS(driftcast_import(device, "trust.json") == -1, "cannot import trust.json");
    FAILS(driftcast_import(device, "foreign.parcel") == -1, "another fleet");
}

static void a_list_answers(driftcast *device) {
    driftcast_answer answer;
    pthread_t threads[3];
    CHECK(driftcast_look_up(device, "cards", "stolen", 0, &answer) == DRIFTCAST_LISTED);
    CHECK(answer.version > 0 && !answer.is_behind);
    CHECK(driftcast_look_up(device, "rules", "good", 0, NULL) == DRIFTCAST_CANNOT_TELL);
    FAILS(driftcast_look_up(device, "../cards", "good", 0, NULL) == DRIFTCAST_CANNOT_TELL, "not a class name");
    FAILS(driftcast_look_up(device, "cards", "\xff", 0, NULL) == DRIFTCAST_CANNOT_TELL, "not UTF-8");
    CHECK(driftcast_look_up(device, "cards", "stolen\n", 0, NULL) == DRIFTCAST_CANNOT_TELL);
    for (int at = 0; at < 3; at++)
        CHECK(pthread_create(&threads[at], NULL, look_up_many, device) == 0);
    for (int at = 0; at < 3; at++)
        pthread_join(threads[at], NULL);
    sleep(2);
    CHECK(driftcast_look_up(device, "cards", "good", 1, NULL) == DRIFTCAST_CANNOT_TELL);
    CHECK(driftcast_look_up(device, "cards", "good", 86400, NULL) == DRIFTCAST_CLEAR);
    FAILS(driftcast_health(device, 1) == -1, "last known to be the newest");
    CHECK(driftcast_health(device, 86400) == 0);
}

/* If any of the library's threads took the signal, that would end the process. */
static void a_signal_that_the_host_blocks_waits_for_it(void) {
    sigset_t term;
    int taken;
    sigemptyset(&term);
    sigaddset(&term, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &term, NULL);
    CHECK(kill(getpid(), SIGTERM) == 0 && sigwait(&term, &taken) == 0);
    pthread_sigmask(SIG_UNBLOCK, &term, NULL);
}

int main(void) {
    struct process before, during;
    struct rlimit files;
    getrlimit(RLIMIT_NOFILE, &files);
    files.rlim_cur = 200;
    setrlimit(RLIMIT_NOFILE, &files);
    look_at(&before);
    int descriptors = entries_in("/proc/self/fd"), threads = entries_in("/proc/self/task");
    CHECK(strchr(driftcast_version(), '.'));
    bad_configs_are_refused_by_name();

    const char *config = file_with("box.toml", SETTINGS LINKS);
    driftcast_log_to(count_activations, &activations_logged, DRIFTCAST_LOG_INFO);
    CHECK(driftcast_enrol(config) == 0);
    driftcast *device = driftcast_open(config);
    CHECK(device);
    FAILS(!driftcast_open(config), "in use");
    null_is_an_error(device);
    a_new_device_vouches_for_nothing(device);

    CHECK(chdir("box") == 0 && driftcast_import(device, "../first.parcel") == 0 && chdir("..") == 0);
    driftcast_change rules = await_change(device, "rules", DRIFTCAST_ACTIVE);
    CHECK(!rules.is_list && access(rules.path, R_OK) == 0 && __atomic_load_n(&activations_logged, __ATOMIC_SEQ_CST));
    char *status = driftcast_status(device), version[64];
    snprintf(version, sizeof version, "\"version\":%llu", (unsigned long long)rules.version);
    CHECK(status && strstr(status, version));
    driftcast_free(status);
    a_list_answers(device);
    a_signal_that_the_host_blocks_waits_for_it();
    look_at(&during);
    CHECK(memcmp(&before, &during, sizeof before) == 0);

    /* A stop frees the directory and the ports at once, and a start tells of what is active. */
    for (int round = 0; round < 3; round++) {
        CHECK(driftcast_stop(device) == 0 && (device = driftcast_open(config)));
        CHECK(await_change(device, "cards", DRIFTCAST_ACTIVE).is_list);
        CHECK(await_change(device, "rules", DRIFTCAST_ACTIVE).version == rules.version);
    }
    CHECK(driftcast_import(device, "second.parcel") == 0);
    CHECK(await_change(device, "rules", DRIFTCAST_RETIRED).version > rules.version);
    CHECK(driftcast_stop(device) == 0);
    FAILS(driftcast_stop(device) == -1, "not open");

    for (int waited_ms = 0; entries_in("/proc/self/task") > threads; waited_ms += 10)
        CHECK(waited_ms < PATIENCE_MS && usleep(10 * 1000) == 0);
    CHECK(entries_in("/proc/self/fd") == descriptors);
    puts("the interface works");
    return 0;
}
