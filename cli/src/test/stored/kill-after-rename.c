/* Preloaded, this kills the process right after its first rename to a path that matches $KILL_AFTER. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <fnmatch.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

/* A committer renames in several threads, and no other rename may get in before the kill. */
static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;

int rename(const char *from, const char *to) {
  pthread_mutex_lock(&turn);
  int status = renameat(AT_FDCWD, from, AT_FDCWD, to);
  if (status == 0 && fnmatch(getenv("KILL_AFTER"), to, 0) == 0) raise(SIGKILL);
  pthread_mutex_unlock(&turn);
  return status;
}
