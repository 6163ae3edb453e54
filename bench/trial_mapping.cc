#include <sys/mman.h>
#include <sys/resource.h>
#include <fcntl.h>
#include <unistd.h>
#include <immintrin.h>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
double now(){timespec t;clock_gettime(CLOCK_THREAD_CPUTIME_ID,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
long flt(){rusage r;getrusage(RUSAGE_SELF,&r);return r.ru_minflt;}
void cp(char*d,char*s,size_t n){for(size_t i=0;i<n;i+=32)_mm256_stream_si256((__m256i*)(d+i),_mm256_loadu_si256((__m256i*)(s+i)));_mm_sfence();}
int main(){size_t P=512<<20,H=2<<20;int fd=memfd_create("x",0);ftruncate(fd,P);
auto al=[&](size_t n){char*p=(char*)mmap(0,n+H,0,MAP_PRIVATE|MAP_ANONYMOUS|MAP_NORESERVE,-1,0);return (char*)(((size_t)p+H-1)/H*H);};
char*w=(char*)mmap(al(P),P,3,MAP_SHARED|MAP_FIXED,fd,0);for(size_t o=0;o<P;o+=H){fallocate(fd,0,o,1);if(madvise(w+o,H,25))puts("no");}
char*r=(char*)mmap(al(P),P,1,MAP_SHARED|MAP_FIXED,fd,0);char*src=(char*)malloc(8<<20);memset(src,1,8<<20);
for(size_t B:(size_t[]){256<<10,1<<20,6<<20})for(int mode=0;mode<6;mode++){char*a=al(64ul<<30);int K=(6<<20)/B,N=200;double t[4]={};long f1=0,f2=0;
for(int i=0;i<N;i++){char*s=a;char*d[24];size_t off[24];double t0=now();
for(int k=0;k<K;k++){size_t o=off[k]=rand()%((P-B)>>18)<<18;a+=4096;if(B>H)a+=(o-(size_t)a)%H; else if(mode>=2)a+=(o-(size_t)a)%65536; d[k]=a;a+=B;
if(mode==0)d[k]=w+o;else if(mode<=2){mremap(r+o,0,B,MREMAP_MAYMOVE|MREMAP_FIXED,d[k]);mprotect(d[k],B,3);}else if(mode<5)mmap(d[k],B,3,MAP_SHARED|MAP_FIXED|(mode==4?MAP_POPULATE:0),fd,o);}
double t1=now();long fa=flt();if(mode<5)for(int k=0;k<K;k++)for(char*p=d[k];p<d[k]+B;p+=65536-(size_t)p%65536)*(volatile char*)p;
long fb=flt();double t2=now();for(int k=0;k<K;k++)mode==5?(void)pwrite(fd,src,B,off[k]):cp(d[k],src,B);double t3=now();f1+=fb-fa;f2+=flt()-fb;
if(mode&&mode<5)mmap(s,a-s,0,MAP_PRIVATE|MAP_ANONYMOUS|MAP_NORESERVE|MAP_FIXED,-1,0);t[3]+=now()-t3;t[0]+=t1-t0;t[1]+=t2-t1;t[2]+=t3-t2;}
double n=N*24;printf("%zuK mode %d per256K: map %.1f touch %.1f copy %.1f unmap %.1f faults %.1f+%.1f\n",B>>10,mode,t[0]/n,t[1]/n,t[2]/n,t[3]/n,f1/n,f2/n);}}
