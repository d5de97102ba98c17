// Stands for reads and the log: short and long bursts at normal priority, on about six of 24 cores.
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>
#include <time.h>
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
static void*run(void*a){long b=(long)a;unsigned s=pthread_self()>>12;for(;;){double e=now()+rand_r(&s)%(2*b);while(now()<e);usleep(rand_r(&s)%(2*b));}}
int main(){pthread_t t;for(int i=0;i<13;i++)pthread_create(&t,0,run,(void*)(i<9?150l:1500l));sleep(600);}
