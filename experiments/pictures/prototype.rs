mod find; mod huffman; mod scan;
use huffman::*; use scan::*;
fn knob(n:&str,d:f32)->f32{std::env::var(n).map_or(d,|v|v.parse().unwrap())}
const ZZ:[usize;64]=[0,1,8,16,9,2,3,10,17,24,32,25,18,11,4,5,12,19,26,33,40,48,41,34,27,20,13,6,7,14,21,28,35,42,49,56,57,50,43,36,29,22,15,23,30,37,44,51,58,59,52,45,38,31,39,46,53,60,61,54,47,55,62,63];
#[derive(Clone)] struct D{p:[f32;16],n:f32}
impl D{fn new(w:impl Fn(usize)->f32,n:f32)->D{let s:f32=(0..16).map(&w).sum();D{p:std::array::from_fn(|i|w(i)/s),n}}
 fn code(&mut self,s:usize,max:f32)->f64{let c=-((self.p[s]*32752.0+1.0)/32768.0).log2();self.n=(self.n+1.0).min(max);for i in 0..16{self.p[i]+=((i==s) as u8 as f32-self.p[i])/self.n} c as f64}}
#[derive(Clone,Copy)] struct Past{e:[f32;100],r:[f32;64],val:[f32;64],last:f32,b:[[f32;8];2],rt:[[f32;8];2],sum:f32}
const Z:Past=Past{e:[0.;100],r:[0.;64],val:[0.;64],last:0.,b:[[0.;8];2],rt:[[0.;8];2],sum:0.};
const NF:usize=12; const NG:usize=8;
pub fn main(){
 let (fm,gm)=(knob("FM",4095.) as u32,knob("GM",255.) as u32);
 let (mu,mg,maxs,seen,cc,res,fr)=(knob("MU",0.004),knob("MG",0.004),knob("MAXS",500.),knob("SEEN",24.),knob("CC",0.5),knob("RES",3.),knob("FR",4.));
 let (kin,lres,top,band,lw)=(knob("KIN",1.),knob("LRES",1.),knob("TOP",2.),knob("BAND",0.),knob("LW",0.));
 let (cg,wmin,share,ec)=(knob("CG",1.),knob("WMIN",0.),knob("SHARE",0.),knob("EC",0.));
 let (up,gu,g0,gs,gx,clip)=(knob("UP",0.),knob("GU",0.),knob("G0",0.5),knob("GS",0.2),knob("GX",0.5),knob("CLIP",3.));let gd=knob("GD",0.5);let dump=knob("DUMP",0.)>0.;let blk=knob("BLK",131072.) as usize;
 let c:[[f32;8];2]=std::array::from_fn(|x|std::array::from_fn(|v|if v==0{1.}else{2f32.sqrt()*((2*x+1) as f32*v as f32*std::f32::consts::PI/16.).cos()}));
 for dir in std::env::args().skip(1){
  let (mut raw,mut lit,mut cost,mut syms)=(0usize,0usize,[0f64;4],0usize);
  for f in std::fs::read_dir(&dir).unwrap(){let data=std::fs::read(f.unwrap().path()).unwrap();raw+=data.len();let mut finder=find::Finder::default();
   for block in data.chunks(blk){
    let runs=finder.find(block).0; let mut rest=crate::columns::header::Output::default(); let mut at=0;
    let w0=[0.14,0.14,0.12,0.12,0.08,0.05,0.05,0.06,0.05,0.05,0.05,0.0f32];
    let mut w=vec![[w0;64];4];
    let mut g=vec![[[0f32;NG];64];4];
    for g in &mut g{for k in 0..64{let(v,u)=(ZZ[k]/8,ZZ[k]%8); let s=if k==0{0.5}else{g0/(1.+gs*(u+v) as f32)}; if v==0{g[k][0]=s*(1.+gx);g[k][1]=-s*gx} if u==0{g[k][2]=s*(1.+gx);g[k][3]=-s*gx}}}
    let mut odds:std::collections::HashMap<(i32,i32,i32),D>=Default::default();
    for run in &runs{ let scan=&run.scan; rest.0.extend(&block[at..run.start.0]); scan.put(&run.place,&mut rest);
     let mut rd=Reader::new(block,run.start,run.place); let mut t=Tile::default(); let mut past:Vec<Past>=vec![];
     for n in 0..run.tiles{ let slot=scan.slots[rd.place.slot]; if let Some(_)=rd.read(scan,&mut t).unwrap(){cost[3]+=1.}
      let get=|d:usize|n.checked_sub(d).map(|i|&past[i]);
      let l=get(slot.left).unwrap_or(&Z); let has_a=get(slot.above).is_some(); let a=get(slot.above).unwrap_or(l);
      let al=get(slot.above+slot.left).unwrap_or(l);
      let p=if slot.component>0&&kin>0.{get(1).unwrap_or(&Z)}else{&Z};
      let ar=if has_a&&slot.above>scan.slots.len(){get(slot.above-if slot.left==1{scan.slots.len()-1}else if scan.slots.len()==slot.left{slot.left}else{1}).unwrap_or(a)}else{a};
      let q=&scan.components[slot.component].steps; let cl=slot.component;
      let mut cur=Z; cur.last=t.last as f32;
      // last
      let m=(a.last+l.last)/2.*(1.-lw)+lw*(al.last+ar.last)/2.;
      let cls=|x:usize|->(usize,usize){const B:[usize;17]=[0,1,2,3,4,6,8,10,14,18,22,26,32,40,48,56,64];let s=B.iter().rposition(|&b|b<=x).unwrap();(s,x-B[s])};
      let (s,o)=(cls(t.last).0,cls(t.last).1);
      let act=(((a.sum+l.sum)/2.+1.).log2()*ec) as i32;
      let ctx=(cls(m as usize).0 as f32*lres) as i32;
      cost[0]+=odds.entry((-1-cl.min(1) as i32,ctx,act)).or_insert_with(||D::new(|i|1./(2.+(i as f32-ctx as f32/lres).powi(2)),8.)).code(s,maxs);
      if s>3{const B:[usize;17]=[0,1,2,3,4,6,8,10,14,18,22,26,32,40,48,56,64];cost[0]+=odds.entry((-5-cl.min(1) as i32,s as i32,0)).or_insert_with(||D::new(|i|(i<B[s+1]-B[s]) as u8 as f32,8.)).code(o,maxs);syms+=1}
      syms+=1;
      let (mut tp,mut lf)=([[0f32;8];2],[[0f32;8];2]); let mut run_e=0f32; let mut run_n=0f32;
      for k in (0..=t.last).rev(){ let (v,u)=(ZZ[k]/8,ZZ[k]%8); let e=(v+1)*10+u+1; let e2=|t:&Past,d:usize|t.e.get(e+d).copied().unwrap_or(0.); let st=q[k] as f32; let x=t.values[k] as f32;
       let mut gf=[0f32;NG];
       if u==0{gf[2]=(l.rt[0][v]-lf[0][v])/st;gf[3]=(l.rt[1][v]-lf[1][v])/st}
       if v==0&&has_a{gf[0]=(a.b[0][u]-tp[0][u])/st;gf[1]=(a.b[1][u]-tp[1][u])/st}
       let mut base=0.;
       if k==0{ if !has_a{gf[0]=gf[2];gf[1]=gf[3]} base=(gf[0]+gf[2])/2.; for i in 0..4{gf[i]-=base} }
       let spread=if k==0{(gf[0]*1.5-gf[1]*0.5-gf[2]*1.5+gf[3]*0.5).abs()}else{0.};
       gf[4]=if cl>0{p.r[k]}else{0.};
       if k>0{gf[5]=a.val[k];gf[6]=l.val[k];}else{gf[5]=a.val[0]-base;gf[6]=l.val[0]-base;gf[7]=al.val[0]-base}
       let edge=u==0||v==0;
       for i in 0..NG{if gm>>i&1==0||(!edge&&gm>>8&1==0){gf[i]=0.}}
       let gw=&mut g[cl][k]; if k==0&&n<4{*gw=[0.25,-0.25,0.25,-0.25,0.,0.,0.,0.]}
       let guess=base+(0..NG).map(|i|gw[i]*gf[i]).sum::<f32>();
       let mut f=[cur.e[e+1],cur.e[e+10],a.e[e],l.e[e],e2(&cur,11),(if u<7{e2(&cur,2)}else{0.})+e2(&cur,20),if cl>0{p.e[e]}else{(al.e[e]+ar.e[e])/2.},run_e,(a.e[e-1]+a.e[e-10]+a.e[e+1]+a.e[e+10]+l.e[e-1]+l.e[e-10]+l.e[e+1]+l.e[e+10])/4.,1.,if k==0{spread}else{(guess).abs()},cur.e[e-9]+cur.e[e+9]];
       for i in 0..NF{if fm>>i&1==0{f[i]=0.}}
       let ww=&mut w[if share>0.{cl.min(1)}else{cl}][k];
       let sc=(0..NF).map(|i|ww[i]*f[i]).sum::<f32>().max(0.02);
       let gi=guess.round(); let frac=guess-gi; let r=(x-gi)*if frac<0.{-1.}else{1.};
       let fold=if r>0.{2.*r-1.}else{-2.*r} as usize;
       let shift=((sc/top).log2().floor()+1.).max(0.) as usize;
       let b=((sc/(1<<shift) as f32+0.06).log2()*res).floor() as i32;
       let is_last=k==t.last&&k>0;
       let fb=if shift>0{50+shift.min(2) as i32}else{(frac.abs()*2.*fr) as i32};
       let extra=if is_last{if gi==0.{1}else{2}}else{0}+if band>0.{4*(if k==0{0}else if edge{1}else{2})}else{0}+if band>1.{16*(cl>0) as i32}else{0};
       let s=(fold>>shift).min(15); let m=((b as f32+0.5)/res).exp2();
       let d=odds.entry((extra,b,fb)).or_insert_with(||D::new(|i|if is_last&&gi==0.&&i==0&&shift==0{0.}else{let z=if shift>0{i as f32/2.}else{((i+1)/2) as f32};(m/(1.+(1.+m*m).sqrt())).powf(z)},seen));
       let cst=d.code(s,maxs)+shift as f64+if s==15{2.*(((fold>>shift)-14) as f64).log2().floor()+2.}else{0.};
       cost[if k==0{1}else if edge{2}else{3}]+=cst; syms+=1;
       let err=(x-guess).abs(); let err=if edge{err}else{x.abs()};
       if !is_last{let nn:f32=f.iter().map(|x|x*x).sum::<f32>(); let sm:f32=f.iter().sum(); let dl=mu*((err-sc)/(sc+cc)).min(clip)/if up==0.{sc+cc}else if up==1.{nn.sqrt()/4.+cc}else{sm/8.+cc}; for i in 0..NF{ww[i]=(ww[i]+dl*f[i]).max(wmin)}}
       let nn:f32=gf.iter().map(|x|x*x).sum::<f32>()+cg*(sc+0.5)*(sc+0.5); for i in 0..NG{gw[i]+=if gu==0.{mg*(x-guess)*gf[i]/nn}else if gu==1.{mg*(x-guess).signum()*if gf[i]==0.{0.}else{gf[i].signum()}}else{mg*((x-guess)/(sc+cc)).clamp(-1.,1.)*(gf[i]/(sc+cc)).clamp(-4.,4.)}}
       if dump&&n==run.tiles-1&&n>3000&&cl<2{eprintln!("c{cl} ({v},{u}) {:.2?} {:.2?}",ww,gw)} let _=gd; cur.e[e]=err;cur.r[k]=x-guess;cur.val[k]=x;cur.sum+=err; run_n+=1.; let _=run_n; run_e+=(err-run_e)/8.;
       let dq=x*st; for j in 0..2{tp[j][u]+=c[j][v]*dq;lf[j][v]+=c[j][u]*dq;cur.b[j][u]+=c[j][v]*dq*if v%2==1{-1.}else{1.};cur.rt[j][v]+=c[j][u]*dq*if u%2==1{-1.}else{1.};}
      }
      past.push(cur);
     }
     at=rd.position().0;
    }
    rest.0.extend(&block[at..]); lit+=crate::zstd::compress(&rest.0,19).unwrap().len().min(rest.0.len());
   }}
  let r=raw as f64; print!("{:.4} ",(lit as f64+cost.iter().sum::<f64>()/8.)/r);
  if knob("V",0.)>0.{println!("lit {:.4} last {:.4} dc {:.4} edge {:.4} in {:.4} sym/B {:.2}",lit as f64/r,cost[0]/8./r,cost[1]/8./r,cost[2]/8./r,cost[3]/8./r,syms as f64/r)}
 }
 println!();
}
