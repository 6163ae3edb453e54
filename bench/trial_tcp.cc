// The roofline of a second copy: CPU for each 256 KiB from one cold pool to another.
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/sendfile.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <fcntl.h>
#include <unistd.h>
#include <cstdio>
#include <cstring>
#include <thread>
#include "base/checksum.h"
#include "base/checked_copy.h"
using namespace poolkv;
double now(){timespec t;clock_gettime(CLOCK_THREAD_CPUTIME_ID,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
int main(){size_t P=1ul<<30,H=2<<20,B=256<<10;int fd=memfd_create("x",0);ftruncate(fd,2*P);
auto al=[&](size_t n){char*p=(char*)mmap(0,n+H,3,MAP_PRIVATE|MAP_ANONYMOUS|MAP_NORESERVE,-1,0);return (std::byte*)(((size_t)p+H-1)/H*H);};
auto*w=(std::byte*)mmap(al(2*P),2*P,3,MAP_SHARED|MAP_FIXED,fd,0);for(size_t o=0;o<2*P;o+=H){fallocate(fd,0,o,1);madvise(w+o,H,25);}
auto*ring=al(H);madvise(ring,H,MADV_HUGEPAGE);
struct V{const char*n;int hdr;size_t step;int ring,lowat,copy;};
for(V v:{V{"today",1,B},V{"nohdr",0,B},V{"1M-reads",0,4*B},V{"lowat",1,B,0,1},V{"ring256",1,B,1},V{"ring64",1,B/4,1},V{"ring128+lowat",1,B/2,1,1},V{"send",1,B,0,0,1},V{"today",1,B}}){
int l=socket(AF_INET,SOCK_STREAM,0),one=1,zero=0;sockaddr_in a{AF_INET,0,{htonl(0x7f000001)}};socklen_t n=sizeof a;setsockopt(l,6,TCP_CONGESTION,"cubic",5);bind(l,(sockaddr*)&a,n);listen(l,1);getsockname(l,(sockaddr*)&a,&n);
int c=socket(AF_INET,SOCK_STREAM,0);setsockopt(c,6,TCP_CONGESTION,"cubic",5);connect(c,(sockaddr*)&a,n);int s=accept(l,0,0);setsockopt(s,6,TCP_NODELAY,&one,4);int N=100,K=24;double ts;size_t U=std::max(B,v.step);
std::thread t([&]{double t0=now();char h[36];for(int i=0;i<N;i++){read(s,h,1);setsockopt(s,6,TCP_CORK,&one,4);for(int k=0;k<K*B/U;k++){if(v.hdr)send(s,h,36,MSG_MORE);off_t o=rand()%(P/U)*U;v.copy?send(s,w+o,U,0):sendfile(s,fd,&o,U);}setsockopt(s,6,TCP_CORK,&zero,4);}ts=now()-t0;});
double t0=now();char h[36];uint32_t x=0;for(int i=0;i<N;i++){usleep(1000);write(c,h,1);for(int k=0;k<K*B/U;k++){auto*d=w+P+rand()%(P/U)*U;if(v.hdr)recv(c,h,36,MSG_WAITALL);
if(v.lowat&&(k==0||k==K-3)){int lw=k?1:512<<10;setsockopt(c,SOL_SOCKET,SO_RCVLOWAT,&lw,4);}
for(size_t g=0;g<U;){size_t r=recv(c,v.ring?ring:d+g,std::min(v.step,U-g),0);x=v.ring?copy_into_pool({ring,r},d+g,x):crc32c({d+g,r},x);g+=r;}}}
double tr=now()-t0;t.join();printf("%s %.0f+%.0f; ",v.n,ts/N/K,tr/N/K);close(c);close(s);}puts("");}
